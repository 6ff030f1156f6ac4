# The code and its tests

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [declared-arrays](declared-arrays.md) | Each large array is declared once, and allocation, saves and the memory plan follow from that | 0.6.0 | stands |
| [declared-waits](declared-waits.md) | Code is marked with what it waits for; watchdogs no longer go by modules' names | 0.4.0 | stands |
| [engine](engine.md) | One engine decides, and a backend, a team and a band store do the work, in a worker and in `nearhit.solve` alike | 0.4.0 | stands |
| [figures-of-earlier-versions](figures-of-earlier-versions.md) | Figures that left the manual at 0.6.0, because they were measured on earlier code | 0.6.0 | stands |
| [following-the-manual-as-a-new-user](following-the-manual-as-a-new-user.md) | An independent check by a model followed the manual with its own solvers and scans, found no wrong answer, and mended four gaps in what users are told | 0.6.0 | stands |
| [the-runtime-of-jobs](the-runtime-of-jobs.md) | The queue, election, epochs and saves are a package that knows a job only through one class; a reconstruction is its first kind | 0.6.0 | stands |
| [what-each-release-cost](what-each-release-cost.md) | What the changes of 0.2.0, 0.3.0 and 0.5.0 gained and cost together, where their entries were not timed one by one | 0.6.0 | stands |
