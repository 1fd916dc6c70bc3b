# A solvable outage left undetermined by the cut

Bug `solvable-outage-undetermined-by-the-cut`, found by a model tester of the solver.

In case3120sp with two series capacitors as ties, the loss of branch 197 was `undetermined` in every snapshot. With the capacitors inside
a center it was solved.

The continuation stalls on this cut, and the outage's 40 exchanges were spent before the relaxation, which no border affects, could end.
Why it stalls was not traced.

The [search for a sound root](last-regulating-unit-lost.md) now follows any curve that has shown nothing, with a budget of its own. This outage
is solved in 47 exchanges. One with no solution may take 80 more before it is given up.

Test: `tests/solver/test_verdicts_of_hard_outages.py`.
