# An outage after switching has no bound

`outage-after-switching-has-no-bound`. It was left of [a model tester's find](studies-list-a-neighbours-units.md). It is
open.

**How it showed.** With one of a plant's two lines opened, the other's outage moves the shared slack by a fifth. The
same study with any other change is refused.

**Cause.** Studies that only switch are exempt from the bound on outages.

**Why it stays.** The state after that outage is the answer that the study is for, and the neighbour's export in it is
public. To hide it is to refuse the study of a planned outage, just where the next fault is worst. Tried: without the exemption, that very study fails as `unbalanced`. The asker
gets only the few points that its switches allow, and cannot sweep.

The asker's replica enforces the bound, and not the neighbour's. A changed peer would gain nothing by that, since as a
combiner it can ask an area for its response to any slack in a live snapshot too.

**Test.** `tests/study/test_slack_bound.py`, which is expected to fail.
