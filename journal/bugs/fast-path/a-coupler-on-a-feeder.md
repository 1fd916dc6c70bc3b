# A coupler on a feeder of kilowatts

> A state that was stored whole kept the error of a coupler's rounding

**Problem.** A link of no impedance widens every bus's tolerance by 4e-7 pu, for rounding. On a feeder of 4 kW that power moved
voltages by up to 0.002 pu. A read took one more Newton step, which removes it, and then differed from the solver's state. So
that state was stored whole, and read back as inexact as it was.

| Option | Result |
|---|---|
| Refine a whole state as it is read | Passes the test in a prototype. But the violations are those of the inexact state, and old solutions would change |
| Refine before judging and saving | Chosen. Up to two steps, and only where ten times the residual could move a bus by 5e-5 pu, so other networks pay nothing |

**Test.** `test_accuracy.py`, over 56 loadings.
