---
summary: A solve that widened its state forgot its last step, and so sent one iteration's planes unrounded
status: fixed
release: 0.4.0
---
# Widening sent one iteration whole

Rounding may lose a share of the solver's last step. Widening makes a new planner, which knew no step, and so allowed no error. It is now given the old one's.
Keeping the entries would also have done, but they would have to be held while both states are in memory.

At 256 pixels, the bytes of regular chips and wide boards fell from 8.8 and 8.9% of the exact solve's to 8.0 and 7.9%.
