# A member's troubles, checked again

> On the code of 0.9.0, do detours, estimates and takeovers do all that was asked of them?

Everything ran as real processes on four cores of a busy machine. The model that ran these checks had also made the last changes to detours and estimates.

| Asked | What was seen |
|---|---|
| The four scripts of known bugs hold, and their controls | All eight held. With an exporter one ID ahead, all cycles have an estimate and none publishes |
| A lost route costs at most the usual time again | For snapshots of a second or more, [and mostly for shorter ones](../network/going-round-a-lost-route.md) |
| An estimate in every cycle | None was missing, see below |
| It comes within 8 s on `stitched-62k` | [Except after wild readings](../snapshots/an-estimate-whatever-troubles-a-member.md) |
| A takeover publishes within 30 s | After 15.8 to 16.4 s with the old site dead or cut off, and 19.9 to 20.4 s with it paused. The same if it returned after 7 or 14 s, and it then ended. If it returned after 1 s, the command declined, and the old site published |
| Measured ties halve what a long absence misses | [220 became 10](../snapshots/a-long-absence.md) where the center's interchange had changed. Under an even rise it was 46 to 37, and 19 to 13 on 10,000 buses |
| A trip inside the absent center shows | With measurements none of 239 violations was missed, and without them 124 |

## The history checker

It asked for estimates only while a center was away, and its clients never kept a feed in trouble for a whole cycle. `history/troubles.py` now does.
The seeds were named beforehand, and each ran once, with `--studies`.

| Seed | Faults | Calls | Complaints |
|---|---|--:|---|
| 5901 | Two lost sites and two lost routes | 33,865 | None |
| 5902 | The four troubles, and a center killed, paused, cut off and without a majority | 28,968 | None |
| 5903 | The same, with two hubs | 26,529 | None |

The first form of `feed_an_id_ahead` drew a complaint, which was the client's fault: once mended, it sent an ID again with another time.

[Two estimates that once went missing](record-after-the-first-speed-work.md#the-complaints) did not recur, and their records are gone. The code suggests a cause for the first, which is no loss.
When a shared estimate fails, the other centers are not told. Each conducts it again after 2 s or more, and until then it is pending there, beside the next one that does without the suspect.

**Not covered.** The checker's clients measure no ties, so the fit runs among failing replicas only in the simulator. No takeover ran at real size.
