# `verify` faulted a scheme that passed over a dark load

`verify-fails-a-scheme-that-skips-a-dark-load`. A model that tested the cures for 0.10.0 found it. No release had it.

**How it showed.** A scheme shed 80 MW among a town and a load that was dark behind a tie. The state was right, but `verify` failed, and the exported case had 240 MW for 220.

**Cause.** `solved_case` applied the moves to a grid that did not know [which ties are dark](../files/con-change-counts-a-dark-load.md). Reports and relief take theirs from `Division`, which does.

**Fix.** The report carries the buses that bore no part. Its own dark buses would not do, since one that the outage darkens does bear a part.

**Test.** `test_a_rise_passes_over_a_load_whose_tie_leads_to_a_dark_neighbour` in `tests/solver/test_parts_judged_before_the_islands.py`.
