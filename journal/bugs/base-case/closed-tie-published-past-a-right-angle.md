# A closed tie was published past a right angle

`closed-tie-published-past-a-right-angle`. A model tester of the solver's last fixes found it. The new test of a root's
branch had caused it, and it was never released.

**How it showed.** A snapshot joined two islands whose angles in the model were 100 degrees apart. It was published with
163 degrees across the tie, where 21 is right.

**Cause.** The test of the branch no longer counts X-nodes, and the test of angles saw only half of a tie.

**Fix.** A half may have 45 degrees. Where the owners declare very unequal halves that is too strict, and such a root
then needed a curve that led to it. [That](own-half-of-a-compensated-tie-refused.md) has been mended since.

**Test.** `tests/solver/regressions/tie-joins-two-islands`.
