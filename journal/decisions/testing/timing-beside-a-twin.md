# Timing beside a twin

> How can a test of real processes show that a fault costs no time, on a machine whose load changes?

**Problem.** The test of a common second site compared three snapshots before a cut with three that came 10 s later. It failed once, at a load of 200.

**The test was at fault.** Its 24 replicas take 3 to 6 CPU-s for a snapshot, so on two or three cores the time is the share of them that the machine gives.
At loads of 100 to 400, twelve snapshots after the cut took 2.7 to 6.4 s, and the three before it 3.1 to 5.5. With two busy loops started in place of the cut, and so no
fault at all, the test failed: 10.3 s against 3.1.

| Option | Verdict |
|---|---|
| Count the requests that wait at the site | Built earlier, and [taken back](second-reading-of-spans-and-anchors.md). It sees only one kind of slowdown |
| Cut and heal in turn | Each change takes seconds to be noticed, so the samples are as far apart as before |
| An uncut twin, solving at the same time | The two would share the cores. That doubles the usual time and not the waits, so it is less strict |
| **An uncut twin, solving the same snapshot just before** | Kept. One change of the load spoils at most one of the three ratios, and the median is judged |

The study, the cut, the snapshots and the limit of 2.5 are unchanged. The usual time no longer includes a cold first snapshot.

| On three busy cores | Seconds without the cut | With it | Outcome |
|---|---|---|---|
| The old bug put back in `Liveness::lost` | 2.8, 2.9, 2.6 | 30.7, 17.0, 10.9 | Fails |
| Busy loops from the moment of the cut | 31, 31, 31 | 31, 31, 31 | Passes |

In the second row the machine left so little that both federations refused every snapshot. The test then shows nothing, but raises no false alarm.
With seven loops or more, the twin's calls fail, as those of any test of a running federation would.
