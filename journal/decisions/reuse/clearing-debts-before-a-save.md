---
summary: A cached solve gets two iterations' notice of a save or a row move, and repays its debts in the second, so a save holds a state that owes next to nothing
status: stands
release: 0.6.0
---

# Clearing debts before a save

## The problem

Hits and rounded answers leave errors that FISTA's momentum keeps as a velocity. Later misses repay them from ledgers that no save holds.
So [a resumed solve dropped them](../../bugs/reuse/stopped-solves-dropped-their-debts.md), and faint features beside dense beads moved by 24 to 29%.

## The options

| Option | For and against |
|---|---|
| Save what is owed | When a save begins, the owners are already answering the next iteration's planes, so their tables are a step ahead of the state. It would also need a new saved array for each form of solve, of up to 5 bytes for each value of a plane. Not built |
| Add the debts to the saved state | The same race. The save would not be the state bit for bit either. Not built |
| Repay at the resume | The state does not show what it is owed |
| Clear the debts in fixed iterations, and save only in those | No volume would depend on a clock. But at three more bits a value, every fifth iteration costs a quarter more bytes, and a suspension waits for up to five. Not built |
| **Give notice of each save** | Chosen |

## The design

`Engine.clear_debts` marks the step after next, since the next one's planes have been planned or sent. In that step no plane rests or leads, each answer repays all of its debt, and is rounded eight times as finely.

The leader postpones a save while `Engine.owes`, and gives notice in the iteration's sum. It announces the multiples of `--save-every` ahead, so those saves don't move.
An exact or incremental solve never owes, nor does the first step after a resume. So a job that fails again and again can still save after one step. A row move waits likewise.

Two hard plates, 256²×24 at 45°, with some 300 features on their worst spots. Each figure is the worst feature's change in one run, before [the codes' room](../../bugs/reuse/dense-parts-overflowed-their-codes.md) was mended:

| The step before the resume at 24 | Beads 125 times as dense, 80 iterations | 110 times, ended at 36 |
|---|---|---|
| As any other | 24% | 29% |
| Repays all | 24% | 22% |
| And is twice as fine | 7.7% | 6.3% |
| 4 times | 6.6% | 5.1% |
| **8 times** | 7.1% | 5.0% |
| 64 times | 6.4% | 5.8% |
| No resume | 7.4% | 8.8% |
| The data term's last bit alone | 5.6% | 2.3% |

Twice as fine gained far more than a half. That showed the second cause: it had given the answers wider codes.

On ordinary samples a dropped debt hardly shows: chips and particles of 64 pixels that stopped in every sixth iteration drifted by 2.5 millionths at most, against 2.3.

## The cost

A chip of 512²×128 on two nodes over sockets (`benchmarks/socket_team.py --saves 14 30 47 64`), one run each on a busy machine:

| Slow links | Bits a value | Hits | Processor time, ns a value | Local change, millionths |
|---|---|---|---|---|
| Before both cures | 3.14 | 10% | 10.6 | 2.9 |
| After, without saves | 3.14 | 10% | 12.3 | 2.9 |
| With four saves | 3.24 | 9% | 11.3 | 4.8 |

So four saves cost 3% of the bytes and a point of hits. The times are too noisy to show a cost: the run without saves did less work than the one with them. On fast links the wider codes took 6.9 bits to 8.4, before their first iterations became whole.
On six samples of 192 pixels, saves in every third, fourth or fifth iteration roughly halved the hits, and left the local change at 2 to 5.5 millionths, where it had been 2 to 5.

- A suspension, a drain or a change of team comes up to two iterations later.
- Saves follow the clock, so two cached runs between machines differ within the drift. Row moves and crashes did that already.
- Under `--save-every 1` or `2` nothing hits.
