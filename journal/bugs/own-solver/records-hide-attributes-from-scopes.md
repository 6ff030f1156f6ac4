---
summary: Two geometries shared results if a dataclass held more than its declared fields.
status: fixed
release: 0.3.0
---

# Two geometries shared results if a dataclass held more than its declared fields.

The independent test of clients, run by a model, served a 45° scan the result of a 20° one, 33% off.

Scopes digested only a record's fields. They now cover its instance attributes, slots and class constants, in geometries and in further arguments. A record that is also a list or an array is refused. An `OrderedDict` counts with its order, and a `defaultdict` with its default. We chose to digest rather than refuse, so that such programs keep running. A cached property that appears later only causes a miss.

Test: `test_a_record_counts_with_all_that_it_holds`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
