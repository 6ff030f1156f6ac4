---
topic: Bugs
summary: On an overloaded machine, a rare hit comes late because of time that passed before the lookup's first instruction
---

# On an overloaded machine, a rare hit comes late because of time that passed before the lookup's first instruction

The project's fault campaign showed it in seeds 72 and 142, with 14 runs at a time on 32 cores: hits after 18.4 and 16.1 ms. An earlier whole campaign, under more load, had none. **It is not fixed.**

In both, 11.9 and 7.8 ms were waits for a core before the lookup first read the clock, which the checker excuses. That leaves 6.5 and 8.2 ms, of which at most 5 lay between the lookup's first and last look. Our reading is that Python gave the interpreter to one of the client's background threads as the call was entered, and that this thread both waited for a core and worked. The history doesn't show that, so it is unproven.

`lookup` reads the clock in its first statement, and Python may switch threads before it. A native entry point would only move the switch into the caller. Doing the chores in another process would remove the cache's own share, and was not tried. The checker was left as it is.

Test, expected to fail: `tests/cache/test_before_the_first_look.py`.

**Cost.** None, since nothing was changed.

**On 64 machines** with four failing, 12 of 67,748 calls returned a hit after over 5 ms by the caller's clock. In ten, the process stood still after the lookup's last look at the clock for about the excess or longer, and in one before its first.
The twelfth took under 5.05 ms. Only two took over 6 ms, both on a machine whose host took its core away. The record shows no hit that the lookup itself could have seen to be late.
The checker's one complaint there was of slow calls at one client: 11 of 973 took over 6 ms.
