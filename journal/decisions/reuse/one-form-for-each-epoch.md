---
summary: The leader chooses the kind of solve once for each epoch, the budget carries it, and no timed probe picks the codes
status: stands
release: 0.7.0
---
# One form for each epoch

**The problem.** An independent review, which a model ran, counted seven places that decided the kind of solve. They disagreed in three ways:

- A cached job that moved to one machine got half floats at a weak TV weight, since only the command tested for that.
- The plan counted carried tables that fast links never allocated.
- A timed probe of 8 MB chose the codes. Six runs with `--save-every` gave two volumes, with 370 or 838 MiB sent.

**The design.** `choose_form` is a function of the problem, its survey, the device and the form that the team's machines and memory suit. The leader calls it on the settled geometry, and shares the answer.
The memory plan is made for that form, and puts it into the `Budget`. The backend and the engine read it there. The command, `nearhit plan` and `nearhit.solve` call the same function.

| Option for the links | For | Against |
|---|---|---|
| Probe once, before the plan | Keeps scaled codes on fast links, at 13.7 core-nanoseconds a value for 18.9 | A clock still chooses the bits, so links near the limit still give two volumes |
| Store the first probe with the job | A resumed job keeps its codes | Two runs still differ, and a job moves to other links |
| **No probe: stepped codes between machines** | The form follows from the records, so the plan knows it and volumes repeat | Those nanoseconds, on links of over 300 MB/s for each core |

[The probe's own measurements](../iteration/stepped-codes.md#what-it-costs-and-fast-links) had shown no gain outside the noise, at 300 or at 1,250 MB/s for each core. So it went.

**Two exceptions remain,** and both only make a solve exact. A GPU learns its room when its backend opens, and gives up entries that fit neither there nor on the host. And a job that is lengthened beyond the covered iterations ends exactly.

**Cost.** Several GPUs in one machine now solve exactly by default, as one did.
