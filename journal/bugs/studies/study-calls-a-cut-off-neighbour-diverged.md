# A study said that a cut-off neighbour had diverged

`study-calls-a-cut-off-neighbour-diverged`. A model that tested the span found it, before any release had it.

**How it showed.** A study opened the only tie, and was `done` with the neighbour's island `diverged`. The same change, published, solved that island.

**Cause.** Without its PMAX, a nearly full unit sent more than its line could carry. An area judged only the islands that had a state, and the
asker explained a divergence only if the whole base case was refused.

**Fix.** An area that hides limits answers `unbalanced` if one of its watched islands has no solution, unless that is a shortfall, which shows
that no unit lacked a limit. The answer does not depend on the hidden limits.

**Cost.** A lesser island with a neighbour's buses that truly diverges makes the study `unbalanced` too, unless the solution had that neighbour
in an unsolved island or a shortfall, so that it hides nothing. The schedules could tell some of these apart, but are declared by area, and not by island.

**Left.** An outage whose false equations fail without a state is `undetermined`, but `outages_beyond_bound` does not count it. That was [cured later](outage-that-fails-beyond-the-span-is-not-counted.md).

**Test.** `test_a_cut_off_neighbour_is_not_said_to_diverge` in `tests/study/test_false_equations.py`.
