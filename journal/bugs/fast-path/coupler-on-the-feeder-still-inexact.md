# A feeder with a coupler of no impedance on one of its own buses is inexact

`coupler-on-the-feeder-still-inexact`. Open. A model tester of the solver's fixes found it. [The earlier fix](coupler-widens-a-feeders-tolerance.md) leaves it.

**How it shows.** Four loads of about 1 kW hang on a grid of 100 MW, with a coupler of no impedance to an idle bus. A solved outage reads up to 1.7e-3 pu out.
The tester saw it only in small areas, and not from 24 kW on.

**Cause,** inferred and not traced. The coupler's rounding widens the whole area's tolerance to about 2e-7 pu, and `refined` improves only the read.
A solve that stops far from that read is stored whole, and is then returned as it is.

**No cure was tried,** for lack of time.

**Test.** `tests/solver/test_accuracy.py`, expected to fail. Over 56 loadings, 80 voltages are out.
