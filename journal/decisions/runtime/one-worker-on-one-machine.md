# One worker on one machine

> What do three replicas cost above one, and how much of that is needed?

**Problem.** The replicas of `faults-65k` used 32 CPU-s more than one process, beyond their protocol threads and page faults. Cold caches and too many threads were the suspects.

Runs are warm snapshots on five cores of a busy machine, where like runs differ by a tenth. There a snapshot lasts four times as long as on 32 cores, so what is driven by time, ticks and probes, weighs four times as much.

## Where it went

| `stitched-62k`, CPU-s | Workers | Protocol threads | Others | All | Peak, GB |
|---|--:|--:|--:|--:|--:|
| Three replicas in each center | 12.6 | 3.9 | 0.7 | 17.2 | 4.0 |
| One | 10.3 | 1.6 | 0.2 | 12.1 | 2.1 |

So the workers do more with three. No one function stood out. Each sibling factors its area, reduces the equivalents and fills the same caches of responses, and the same kernels run slower among
three times the data. On every eighth fault of `faults-65k`, the solver's functions took about 33 CPU-s both in the cluster and in `solve_study`, whose figure included a slower `malloc`.

**Wrong guess.** I took the probes for those of open calls. Making these four times rarer removed a twentieth. The rest were siblings watching each other: 84 pairs, nine times a second.

## Choice

Dividing a center's work gains only if its replicas have cores of their own. Where the charter gives them one host, the first that is fit answers every question and conducts every batch, with the threads and
windows of all three. The others store the submission, the details, the equivalents and the seal as before. They factor the area when they are asked for work or the worker falls silent, and in one snapshot of 16 for a fresh warm start.

| Each against its own run with divided work | CPU-s | Protocol threads | Probes | Peak, GB |
|---|---|---|--:|---|
| One worker | 16.4 to 14.7 | 3.7 to 3.3 | 2,830 | 4.1 to 3.3 |
| And those that stand by tick and are probed a quarter as often, and callers leave the worker to their watch | 14.9 to 12.2 | 3.6 to 2.6 | 1,300 | 4.1 to 3.4 |

**It gains nothing for a center whose replicas each have a machine**, as a real one's should. It is not used across a wide area either, where each replica paces its own share of the link.
Replicas on separate machines behind one address are taken for one machine, as they already were in the count of threads.

**The price** is that the worker's failure takes all of the center's work in flight, and its successor remembers nothing of the last snapshot's outages.
At first the worker kept any list. With every eighth fault of `faults-65k` it had all batches of the largest center under way at once, and a pause at 5 s of 8 had them all begin
again: 52 CPU-s in place of 32, and 15 s. So a list of more batches than one window is divided as before. Its center's answers still come from one replica.

**Tests.** `OneWorker` and `OneWorkerInEveryPhase`.

## On 32 cores

These are of the first form, in which the worker kept any list. The host's speed drifted by a tenth.

| | `stitched-62k`, two runs: median s; CPU-s; GB | `faults-65k`, one run |
|---|---|---|
| Divided | 1.33, 1.18; 27.1, 25.0; 4.5 | 19.8; 538; 15.8. Later 17.6; 485 |
| One worker | 1.18, 1.14; 23.7, 22.9; 3.8 | 18.6; 516; 11.8 |
| One answerer, and long lists divided | | 17.6; 489; 15.1 |

With divided work, two pauses and two kills at the largest center took `faults-65k` from 17.6 s to between 19.5 and 20.3.
