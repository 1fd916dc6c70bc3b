# The outages of a neighbour's units give their output and PMAX

`outages-list-a-neighbours-units`. A model that tested the span found it. 0.9.0 has it too. **It is not cured.**

**How it showed.** Two studies of all outages, 40 MW of the asker's load apart, gave PG and PMAX of a neighbour's four units to 0.1 MW.
No unit came near a limit, and the slack stayed under 0.06.

**Cause.** The asker's own unit shows the slack after each outage. 40 MW over the change of that slack is the running PMAX, which lacks the lost
unit's. The slack times that PMAX is the lost output. No limit takes part, so no span helps.

**Why no change to studies cures it.** We repeated it on 0.9.0 with two published snapshots and no study, and read the same four pairs: 63 and 800,
27 and 300, 45 and 650, 35 and 500 MW. It takes only the center's own units' true outputs after each outage, which are the product's answer.
Only another rule for the slack, or leaving the units out of the list, would hide them.

**Why no cure is possible.** Take two federations that differ only in the neighbour's PMAX: 800 and 1,450 MW in the test's, 1,000 and 1,250 MW in the other. Their base cases are the same at any load.
The slack is shared by PMAX, so once the first unit's 63 MW are lost, the asker's unit of 400 MW takes 63 × 400 / 1,850 = 13.62 MW in one, and 63 × 400 / 1,650 = 15.27 MW in the other.
Its tie carries just that. Each center is promised its own flows after every listed outage to 0.01 MW, and these differ by 165 times as much. So any right answer tells the two apart, by whatever
protocol it was computed, even by a trusted third party.

| Way out | What it breaks |
|---|---|
| Round the slack, or add noise | To hide PMAX within a quarter, the asker's flows would be 1.6 MW off here, and far more beside a large unit. Its violations would be wrong |
| Hide or shuffle the keys | The outages can be matched by their flows, which change little between two snapshots |
| Let the lost unit keep its weight, and share out its part again | That is the same sum |
| Weights that do not depend on PMAX | It is another power flow than the one promised, and still gives the lost output |
| Give only the worst outage for each element | Users lose the state after an outage, and the worst one's unit still shows |

**What changed.** `docs/privacy.md` admitted only a unit that reaches its limit within the span. It now says what can be learned.

**Test.** `tests/privacy/test_units_listed_as_outages.py`, marked as open.
