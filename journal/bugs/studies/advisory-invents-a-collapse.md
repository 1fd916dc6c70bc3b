# An advisory study invented a collapse

`advisory-invents-a-collapse`, found by a model tester of the views.

**How it showed.** An estimate called a solved outage a collapse, often with a margin under 0.1.

**Cause.** There were four. The stand-in dropped the negative couplings of series capacitors, and joined those ties by a
line of 0.01 pu. Under `--slack reference` it put a slack that it newly inherited at its first tie. Its plants never
leave a reactive limit. And any equivalent is wrong far from its base case.

**Fix.** A compensated piece keeps all its couplings. The other three make the outage
`undetermined`: a new collapse stands only if its margin falls short of 1 by five times the stand-in's move, in pu or
radians. At first only a guard withheld new verdicts while nothing had changed, which hid the causes.

**Cost and limits.** The factor 5 comes from about 130 collapses in 100 random networks with the asker's load tripled,
so it is no proof. There it leaves nearly half of the true new collapses `undetermined`. A limit on the move alone
failed: false collapses occurred with no move at all. On 120 fresh networks with 30% more load, none of 20,013 solved
outages was called a collapse.

With its capacitors, the stand-in found no base case in 2 of 590 studies. The study then tries again without them, and
may invent a collapse as before. A report of 222 false violations beside 263 true ones on `case300` did not repeat: cut
into 2, 3, 4 and 6 areas, it has 5 to 25 false ones beside 516 to 2,018, as with 0.7.0.

**Test.** `tests/study/test_estimates_of_random_networks.py`.
