# Reactances that cancel at a bus refused a snapshot

Bug `reactances-that-cancel-at-a-bus-refuse-a-snapshot`, found by a model tester of the verdicts. Ties of 0.05 and −0.05 pu at one bus made a radial network `diverged`.

**Cause.** At flat voltages that bus's pivot is zero, and was nudged as if it had a tiny shunt. That shunt took all of the slack, so the boundary system was singular at every start.

**Fix.** In the Jacobian alone, every series capacitor's admittance is 2e-7 larger. That conserves power, and leaves the equations as they are.
A larger nudge of the pivot was tried first, and changed nothing.

**Test.** `tests/solver/test_reactances_that_cancel.py`.
