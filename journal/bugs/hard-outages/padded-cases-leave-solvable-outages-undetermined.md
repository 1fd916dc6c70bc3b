# Padded cases left solvable outages undetermined

`padded-cases-leave-solvable-outages-undetermined` and `graft-leaves-solvable-outages-undetermined`. The audit of 0.9.0 found 23 such outages in four padded kept cases, and 15 in graft 1005200027 of `case1888rte`.

**Most were gone** once [each outage had its own budget](same-readings-leave-other-outages-undetermined.md). The graft and 9915666 and 144100 now miss none. Padded 705692 did not end in the 200 s that we gave it, so it is unchecked.

**The last was `generator-10` of 500336.** Its searches found four roots, and three were sound. The test of the fourth's branch named its path with no new move, and an area answered that it had failed.
Only an area that follows a path anew can do so. We take it that the searches' many points had pushed that one out of its cache. The driver took it for a replica that had taken over, and marked the whole outage as cut short.

**Wrong guesses.** We suspected `is_adrift`, which is not set there. Then we blamed the bound on the outage's work, since it ends in the same mark. Renewing that work changed nothing.

**Cure.** A root that could not be tested now leaves a doubt only if there is no other solution, in all but large islands. That belongs to the rule that searches which only propose leave the verdict alone, in `off_curve.cpp`.

**Test.** `test_a_padded_outage_that_only_a_draw_solves_is_solved` in `tests/solver/test_audits_at_real_size.py`.
