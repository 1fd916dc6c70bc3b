# `verify` fails a small network with a loop of rated switches

`verify-fails-a-small-loop-of-switches`. It was found by a model tester of the borders.

**How it shows.** With a load of 0.1 to 1 MW, `verify` says that a bus is off by 0.001 pu or more. The flows are right.
It passed until such loops were levelled on small bases too.

**Cause.** The solver enlarges a gauge's reactance on a small base. The solved case, which `verify` checks, does not.

**Fix.** The solved case enlarges it alike, so an exported case fits its voltages too. It costs nothing.

**Test.** `tests/importer/test_small_loops_of_switches.py`.
