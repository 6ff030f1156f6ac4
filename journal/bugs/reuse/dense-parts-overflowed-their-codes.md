---
summary: The codes' width followed the planes' mean size, so pieces beside dense beads were rounded up to 24 times as coarsely as allowed
status: fixed
release: 0.6.0
---
# Dense parts overflowed their codes

**Found** while [clearing debts](../../decisions/reuse/clearing-debts-before-a-save.md): halving one step's error cut a feature's change to a quarter.

**Cause.** The bits of a near miss were chosen from the root mean square of all planes. A piece of stepped codes that doesn't fit them silently takes a larger unit, and scaled codes always follow their piece.
On a chip no answer overflowed. Beside beads 125 times as dense as their plate, 10 to 20% of the answers' pieces did from iteration 24 on, by up to 18 times. With beads of 400 times it was 24.
Sparser beads would lower the mean and leave their own pieces as large, so no limit on the mean would do.

**Fix.** Each owner reads the largest value of its inputs and answers from their units, in every eighth row. That joins the iteration's sum, and `rounding.widened` takes enough bits for no piece's unit to be over four times the allowed step.
A chip of 384 pixels keeps the same widths on slow links. A GPU reports no peaks.

The worst of some 300 aimed features on a plate of 256²×24 at 45°, with beads 110 times as dense, that is told at iteration 24 to end at 36:

| | Neither fix | Debts cleared | Wide codes | Both |
|---|---|---|---|---|
| Slow links | 8.8% | | 4.3% | |
| The same after a resume at 24 | 29% | 5.0% | 10.1% | 3.3% |
| Fast links | 9.8% | | 2.6% | |
| The same after a resume at 24 | | 9.4% | | 2.7% |

**One machine's offloaded solve** forgets what it rounds away, and had the same fault: beside thin vias its pieces were 17 to 46 times too coarse, and a feature changed by 15.8%. With the same rule that is 2.6%.
It also used 16 bits when it needed more, which on that scan was 20 times too coarse in iteration 4. A solve that was ended early kept that error: 10.6%. Such a step is now a refresh.
On a chip that adds five refreshes, and takes the mean width from 13.9 bits to 15.2.

**On fast links** the first iterations need over 16 bits, and no peak is known when they are planned. Beside one thin pin, at 45°, a feature changed by 19%, and by 68% after an early end. Sixteen bits in every iteration changed nothing.
The inputs were at fault. Stepped codes of the same width were harmless, we think because they have a level for zero, while scaled ones give every small value of the pin's piece half a unit.
Sending the first iteration whole left 23%, and the first three about 2%. So scaled codes now leave those whole, on a GPU too, and any later iteration whose peaks need it.

**Test.** `tests/engine/test_debts.py`.
