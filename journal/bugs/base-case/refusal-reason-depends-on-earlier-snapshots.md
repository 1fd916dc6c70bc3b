# The reason for a refusal depended on earlier snapshots

`refusal-reason-depends-on-earlier-snapshots`. A model tester of the solver's answers found it.

**How it showed.** `case118` with ten times its load was refused as `diverged` after a start, and as `shortfall` once a sound snapshot had been solved.
In the simulator, 5 of 757 refusals of overloaded random networks changed so.

**Cause.** A refusal is a `shortfall` if any search has passed the end of the units' headroom. The search from the last solution counted, and its curve
starts elsewhere than the others. Both reasons were true of these readings.

**Fix.** That search counts only if it finds a solution. In 3,052 refusals of random networks, no reason then depended on it. It still helps to name the suspects.

A `shortfall` whenever the load exceeds the units' PMAX would also be the same every time. It needs sums that do not cross, and would send the operator of a mistyped load after reserve.

**Cost.** Those few refusals now always say `diverged`.

**Test.** `tests/solver/test_base_cases.py`, which failed without the fix. A first try with a flat model did not.
