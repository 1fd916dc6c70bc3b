# A replica that got its siblings back first raised false alarms

`returning-replica-raises-false-alarms`. A model that tested the cure of [the like bug](cut-off-replica-raises-false-alarms.md) found it. **It is cured only in part.**

**How it showed.** A neighbour's feed was late, and the estimate done. One replica was cut from all for 12 s, and then reached only its siblings. In 8 of 9 runs the center's live list
had an alarm within 5 s, though the snapshot was then published with no violation.

**Cause** (read, not traced). `Liveness::known_down` takes "no sibling has vouched" for "the siblings say that it is down". They are asked only in the first 2 s of a loss, so one that began while they were out of reach is never put to them.

**Fix.** A replica that has also lost every other center which took part in the estimate does not judge that the absent one is down. If it is, a sibling takes the estimate.

**Cost.** If all those centers really fail too before the estimate is in the book, its alarms wait for the refusal.

**Left.** The replica still raises the alarm if it gets another center back, but not the late one. By reading, it also does if no third center took part, as in a federation of two.
The whole cure is to count a center as down only once a majority of siblings has answered a probe that named it, and to ask again when a sibling returns. That changes when probes are sent,
on which many simulated tests depend, and there was no time to run them. It is untried.

Distrusting every loss that began while the siblings were out of reach needs no message, but was rejected untried: after a restart of all replicas, each true alarm would wait for its refusal.

**Test.** `test_a_replica_that_gets_its_siblings_back_first_raises_no_alarm_for_a_late_feed` in `tests/study/test_advisories_during_a_cut.py`. It fails without the fix.
What is left shows if its second cut parts the replica from `area-2` alone, but that scene [cannot be set every time](../../decisions/testing/open-bugs-without-a-test.md).
