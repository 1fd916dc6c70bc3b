# An advisory study misses limits that no equivalent tells

`advisory-misses-a-hidden-limit`, found by the model that worked on the views.

**How it showed.** With 30% more load at the asker in 120 random networks, 9 of 488 shortfalls and 5 of 36 collapses
were `estimated`. With twice the load, one of 15,000 solved outages was a `shortfall`.

**Cause.** An equivalent has the units' joint share of the slack, and the freest one's range. Units at 850 of 900 and 40
of 100 MW give the same as units at 360 of 900 and 40 of 100, with 110 and 600 MW of headroom. Reactive reserves do not
show at all.

**Fix.** None. Two areas with one equivalent differ in the verdict, so no estimate is right for both unless more
crosses. The only sound rule withholds every outage that asks more of the absent center than the last solution did,
which is most of them whenever load rises. The rule of `advisory-misses-a-shortfall` was tried on these, and leaves the
counts above.

**Test.** `tests/study/test_what_estimates_miss.py`, which is expected to fail.
