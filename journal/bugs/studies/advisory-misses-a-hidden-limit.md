# An advisory study misses limits that no equivalent tells

`advisory-misses-a-hidden-limit`, found by the model that worked on the views.

**How it showed.** With 30% more load at the asker in 120 random networks, 9 of 488 shortfalls and 5 of 36 collapses
were `estimated`. With twice the load, one of 15,000 solved outages was a `shortfall`.

**Cause.** An equivalent has the units' joint share of the slack, and the freest one's range. Units at 850 of 900 and 40
of 100 MW give the same as units at 360 of 900 and 40 of 100, with 110 and 600 MW of headroom. Reactive reserves do not
show at all.

**Fix, for active power.** The freest unit may be tiny, so an equivalent proves no headroom at all. Half of the told
range was trusted, and now none is. An estimate stands if the present centers could give all that the stand-ins give. It
also stands if the latest solution made up for as large a loss of the asker's units, and no other center has changed.

**Cost.** Where the present centers have no headroom, a change of readings leaves most outages `undetermined`. Two tests
expected good news that nobody could know, and now expect that verdict or give the asker headroom. With 30% more load at
the asker in 72 random networks, misjudged shortfalls fell from 7 to none. The solved outages that became `undetermined`
rose from 1.1% to 9.4%.

**Fix, for a third center.** Its spare headroom was still read from its equivalent, which proves no more than an absent
center's. With 110 MW at each of the two, a loss of 250 MW was `estimated`. Now only the asker's own units cover a doubt.
Asking the third center would let more cross.

**Its cost** is high. Of 72 random networks, those with three centers or more were studied with 30% more load at the
asker. The solved outages that became `undetermined` rose from 964 to 1,766 of 5,608. With 2% more load, in a third of them, they rose
from 152 to 266 of 1,723. Neither sample had a misjudged shortfall before or after. A small asker loses most.

**Reactive limits** were [bounded later](estimates-that-lean-on-a-stand-in.md). Here we found no fix. A plant that makes 10 Mvar has the same equivalent with a QMAX of 40 or
2,000, and the last solution has the same verdicts. With more load only the first collapses. So a rule that is right for
both withholds every outage that draws more reactive power from the absent center, which leaves no study. The
false `shortfall` was not traced.

**Test.** `tests/study/test_what_estimates_miss.py`. The third
center's is in `tests/study/test_headroom_that_outages_prove.py`.

**Second reading of the changed tests,** by a model that did not write the fix. `test_a_reference_unit_with_no_output…`
expected an estimate that needs 199.5 MW where 150 were proved. It still forbids a `shortfall`, and still demands the
estimate once that load is published. `test_a_base_case_that_lacks_headroom…` expected no caution for 40 MW that only
the absent center could give. Its control now has that headroom at the asker. Both expected what the equivalent does
not prove, and both replacements are exact.

**A third test** expected only estimates, in `test_study_clients.py`. Two of its outages lose a neighbour's unit of 959
MW, and need 105 MW from the absent center. The last solution needed 108, but only the two present centers' private
totals together show that. The test now names exactly those two as `undetermined`.
