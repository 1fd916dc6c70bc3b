# The outages of a neighbour's units give their output and PMAX

`outages-list-a-neighbours-units`. A model that tested the span found it. 0.9.0 has it too. **It is not cured.**

**How it showed.** Two studies of all outages, 40 MW of the asker's load apart, gave PG and PMAX of a neighbour's four units to 0.1 MW.
No unit came near a limit, and the slack stayed under 0.06.

**Cause.** The asker's own unit shows the slack after each outage. 40 MW over the change of that slack is the running PMAX, which lacks the lost
unit's. The slack times that PMAX is the lost output. No limit takes part, so no span helps.

**Why no change to studies cures it.** We repeated it on 0.9.0 with two published snapshots and no study, and read the same four pairs: 63 and 800,
27 and 300, 45 and 650, 35 and 500 MW. It takes only the center's own units' true outputs after each outage, which are the product's answer.
Only another rule for the slack, or leaving the units out of the list, would hide them.

**What changed.** `docs/privacy.md` admitted only a unit that reaches its limit within the span. It now says what can be learned.

**Test.** `tests/privacy/test_units_listed_as_outages.py`, marked as open.
