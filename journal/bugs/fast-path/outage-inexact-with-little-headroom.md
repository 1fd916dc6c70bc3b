# A solved outage was inexact where one unit had all the headroom

Bug `outage-inexact-with-little-headroom`, found by a model tester of the solver.

In case1354pegase with little headroom, cut into six areas, the loss of one unit was `solved` 3.6e-4 pu from exact. The
tester's guess was right: the mismatches of all ties fell on one unit behind a loaded path, in an area whose buses the
owner never weighed. The cause and the fix are those of [the long area](outage-angles-out-by-four-tolerances.md). The
worst of the case's 146 solved outages is now 1.3e-5 pu out, and its batches take 30 exchanges for 26.

It was less rare than it seemed. `SlackError.DoesNotShowAtTheOneUnitWithHeadroom` puts the only free unit of a random
network behind a long line. With the new field taken as zero, each of eight such networks had outages over the
tolerance, the worst by 9.6e-4 pu.
