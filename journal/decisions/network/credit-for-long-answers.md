# Credit for long answers

> Why was `areas-70k` refused on 52 machines that were mostly idle?

## The problem

On [separate machines](../testing/separate-machines.md), `3ae9b98` refused both of two snapshots as `late`. I had expected a shortage of CPU, as on one
machine. But the centers sent 5.1 GB in a snapshot, and several links were full from the eighth second to the deadline.

The fast path takes about 1.1 GB. A count by field in `solve_study`, over 15 hard outages, showed the rest:

| What | MB |
|---|--:|
| Four tests of the upper branch, in each of which every area sends five Jacobians | 49 |
| Jacobians that are not rounded | 15 |
| Questions about links | 18 |
| Moves | 22 |
| Flows, updates and the rest | 20 |

So one exchange can take 12 MB, which is a second of the owner's link, and a center had up to 24 drivers. When the deadline ended the searches, the
answers that they had asked for were still queued at 51 other centers. The drivers waited for them, and the manifests came too late.

The queues also fed themselves. A long response counted as under way for the time that it takes at 2 Mbit/s, but now waited for seconds
behind others. The asker was told that its request was unknown, and sent it again.

## Options

| Option | Why, or why not |
|---|---|
| Send long answers last | Not built. A link that its own questions fill would hold them back for 20 s, and every owner waits for every area. |
| Abandon exchanges that are under way | Not built. The bytes still come, ahead of the manifests. |
| Predict each blend from its two neighbours | Not built. The five take 6.7, 4.8, 4.4, 3.9 and 3.1 bits an entry, and by estimate would lose a fifth. |
| Send blends as changes from the base case's | Not built. It is the next step, since a distant area hardly moves. It would save time, but bound nothing. |
| **Questions wait at the asker, for credit** | Built. A replica has at most 4 MB of such answers outstanding. What still waits when the searches end is given up, and costs no byte. |

## What it gave

Each row is one run on its own 52 machines, with a deadline of 30 s. The answers were not checked in these runs.

| | Published | Latency, s | `undetermined` of 40,000 | Requests sent again |
|---|--:|---|--:|--:|
| `3ae9b98` | 0 of 2 | | | 1,617 |
| Credit, and a response is under way while its link still sends | 2 of 3 | 26.9, 29.9 | 633, 433 | 6 |
| The searches also end earlier, by three times what an exchange now queues for | 3 of 3 | 28.0, 27.6, 29.4 | 599, 461, 503 | 5 |

The first two changes were not timed apart, and each has a test that fails without it. The third has only this run behind it. In the second row's refused
snapshot some clients had submitted 3 s early, and in the third row at most 1 s, so that change's own gain is not shown.

**This buys publication and not speed.** The links are as full as before, and about one outage in eighty is left `undetermined`.

## What failed

- My first version could not give up a driver with a settling round under way, and the simulator still refused the snapshot with `settle`.
- I let the oldest driver go first, to finish some outages in place of half of each. The test's 24 outages were all `undetermined` either way, so that gain is unmeasured.
