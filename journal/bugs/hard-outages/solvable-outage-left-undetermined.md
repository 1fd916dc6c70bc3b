# A solvable outage was left undetermined among others

Bug `solvable-outage-left-undetermined` (K39), from the project's own record of misses. A model showed it on real processes.

In the random network 81001530, `generator-77` was solved alone and `undetermined` among 143 outages. In 84000056, 44 solvable outages were.
Long steps stall there, and lockstep was [denied to a batch with over four hard outages](collapse-though-a-solution-lies-beyond.md).
Now every outage of a modest network gets it, if long steps find no root. These are solved in 30 to 70 exchanges.

Test: `tests/solver/test_verdicts_of_hard_outages.py`.
