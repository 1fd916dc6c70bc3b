# One replica without its outside link raised false alarms

`cut-off-replica-raises-false-alarms`. A model that tested 0.9.0 found it.

**How it showed.** A replica reached only its siblings, and a neighbour's feed came 8 s late. The snapshot was published with no violation, and yet the center's live list had an alarm from its estimate.

**Cause.** Before a refusal, the book takes an estimate only if an absent center is down. Each replica judged that by its own connections, and the book is the whole center's.

**Fix.** The center must also be down by the test with which estimates are ordered: no sibling has vouched for it. Siblings are asked only about a center that is lost altogether,
so a replica that still hears a working replica of it does not take it for down either. If it really is, a sibling takes the estimate.

**Left.** A sibling's word takes two round trips. A replica whose connections are reset just then, while it holds an estimate of a late feed, could still take it. That has not been seen.

**Test.** `test_a_replica_without_its_outside_link_raises_no_alarm_for_a_late_feed` in `tests/study/test_advisories_during_a_cut.py`.
