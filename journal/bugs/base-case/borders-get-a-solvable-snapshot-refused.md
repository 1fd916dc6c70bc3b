# The borders got a solvable snapshot refused

Bug `borders-get-a-solvable-snapshot-refused`, found by a model that tested 0.9.0.

**How it showed.** `case_ACTIVSg2000` with narrow reactive ranges was `diverged` in its own eight areas after two or four units had tripped. Three areas published the same readings.

**Cause.** The only state lies past a turn that reactive limits make. Whole Newton steps on the X-nodes land past that turn, where the sign is reversed, and the direct solve gives up. Whether they clear it depends on the cut.
The find blamed the searches that over 100 ties leave out, but with those forced on the same snapshots were refused.

**Fix.** From the first change of sign, [short steps](../../decisions/base-case/short-steps-round-the-turns.md) run beside the other searches. A refusal waits for them.

**Cost.** Nothing while the direct solve keeps its sign. A refusal has two more searches of up to 40 exchanges, beside the others.

**Test.** `test_eight_centers_publish_the_trips_that_three_publish` in `tests/solver/test_borders_of_public_cases.py`.

**What remains.** It is a search, and no proof. Its steps are measured at the X-nodes, so they still differ by cut.
