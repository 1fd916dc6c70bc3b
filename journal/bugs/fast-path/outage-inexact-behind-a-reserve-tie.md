# A bus that hangs on weak ties was solved 5e-4 pu from exact

Bug `outage-inexact-behind-a-reserve-tie`. A model tester of the solver's fixes found it. Release `3433e12` has it too.

**How it showed.** A bus of 5 kW hung on two ties of 200 and 425 pu. After an ordinary outage it was `solved` 3e-4 pu out. With such reserve
paths, 7 of 2,370 random outages were over 1e-4.

**Cause.** An X-node's weight follows how far a mismatch moves it, less what the middle of a long tie moves by itself. That was taken as the
impedance of one half. It is that of the two in parallel, so half as much. An X-node with a firm bus at one end never moves further than one half
allows, so its weight stayed 1 however weak the other end was.

The tester guessed at the cap on the weights, and I at the shortcut for an outage at rest, and then at the read. Changing each left the error as it was.

**Fix.** Half of that impedance is taken off. `stitched-62k`, `west-10k` and `europe-13k` take no more exchanges than before.

**Tests.** The kept cases in `tests/solver/cases/bus-between-two-weak-ties`, which are the tester's two.
