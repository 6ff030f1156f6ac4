# Bugs of the tests

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-floor-on-hits-hung-on-one-seed](a-floor-on-hits-hung-on-one-seed.md) | A test's floor lay at the median over the keys' seeds | 0.5.0 | fixed |
| [a-guest-may-give-way](a-guest-may-give-way.md) | A test of eight jobs allowed no recovery, though a guest may give way | 0.7.0 | fixed |
| [a-test-waits-for-a-fetch-that-is-not-repeated](a-test-waits-for-a-fetch-that-is-not-repeated.md) | Under load, a test of fetching ahead could wait for one result until it failed. | 0.5.0 | fixed |
| [an-encrypting-node-had-no-slack](an-encrypting-node-had-no-slack.md) | A node that encrypts could exceed its least memory by chance | 0.7.0 | fixed |
| [fault-checks-that-had-gone-slack](fault-checks-that-had-gone-slack.md) | Seven checks of the fault tests had been weakened by changes that they had to follow, and are strict again | 0.4.0 | fixed |
| [fault-tests-skip-the-gates](fault-tests-skip-the-gates.md) | The fault tests ran only unchecked lookups, and the cost rule's tests had been eased. | 0.3.0 | fixed |
| [faults-struck-before-the-first-hit](faults-struck-before-the-first-hit.md) | Faults that damage a solve's entries wait for its first hit | 0.5.0 | fixed |
| [jobs-that-outran-their-tests](jobs-that-outran-their-tests.md) | A small job could finish its work before a test's kill or command reached it | 0.6.0 | fixed |
| [tests-had-been-weakened](tests-had-been-weakened.md) | Some tests had been weakened until the product passed them | 0.3.0 | fixed |
| [tests-of-fista-had-no-hits](tests-of-fista-had-no-hits.md) | About 80 tests of FISTA passed without a near hit, since they did not announce a length | 0.5.0 | fixed |
| [tests-that-raced-a-clock](tests-that-raced-a-clock.md) | Some tests passed only if they won a race | 0.3.0 | fixed |
| [the-checker-blamed-a-needed-recovery](the-checker-blamed-a-needed-recovery.md) | One job's spare can be another job's member, whose recovery the fault rig called needless. | 0.5.0 | fixed |
| [the-checker-missed-a-drain-of-all-nodes](the-checker-missed-a-drain-of-all-nodes.md) | The fault tests never checked that a drain of all nodes saves its last iteration | 0.4.0 | fixed |
| [the-scale-benchmark-counted-numpy](the-scale-benchmark-counted-numpy.md) | An idle cache node seemed to take 67 MB, because the benchmark forked it with NumPy loaded | 0.4.0 | fixed |
| [two-seeds-of-the-campaign-failed-once](two-seeds-of-the-campaign-failed-once.md) | Seeds 129 and 411 of the fault campaign failed once before 0.5.0, left no record, and have not failed again | 0.6.0 | open |
| [waits-for-a-save-met-the-data-terms](waits-for-a-save-met-the-data-terms.md) | Tests that waited for a save went on at the data term's | 0.7.0 | fixed |
