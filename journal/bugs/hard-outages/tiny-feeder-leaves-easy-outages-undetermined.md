# Easy outages are undetermined beside a feeder of a few kilowatts

`tiny-feeder-leaves-easy-outages-undetermined`. Open. A model tester of the solver's fixes found it. `3433e12` solves these outages, less exactly.

**How it shows.** A feeder of 4 kW or less hangs on a grid of 100 MW, in an area of over 100 buses. The loss of one of two parallel cables is `undetermined`.
At 200 W, the tester saw the loss of a line of the main grid end so too.

**Cause.** Not found. The tester's guess is that the narrowed tolerance meets its floor, `least_tolerance_pu`.

**No cure was tried,** for lack of time.

**Test.** `tests/solver/test_accuracy.py`, expected to fail: 38 of 70 outages are unsolved. In its control, a small area, all are solved.
