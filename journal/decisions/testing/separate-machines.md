# Separate machines

> What does a snapshot take when each center has its own cores, 40 ms and 100 Mbit/s from the others?

## The questions

These were written before any machine was borrowed. On one machine of 32 cores every large study is short of CPU, which hides
whatever would limit real centers. Slowed clocks do not settle it, since they flatter serial work.

| Question | What one machine says | Aim, for the slowest snapshot | Least that answers it |
|---|---|---|---|
| Do members with one core, or with 10 Mbit/s and 150 ms, hold up `members-120`? Hubs do nothing at that distance. | 6.7 s, with all cores busy | 5 s | 5 machines of 8 cores, and 115 of one |
| Is `areas-70k` published once its centers have cores, and is the limit then bytes, round trips or one center? | Refused as `late` | 10 s | 52 machines of 2 to 8 cores, by area |
| Has the collapse of `hundred` ended with the new messaging? | It does not fit | 30 s | 100 machines of up to 8 cores, by area |
| What does a failed replica add in `faults-65k`, when its center's own cores must do its work again? | A pause up to 4.3 s, and a kill 1.8 s | 0.5 s | 14 machines of 2 to 8 cores |
| What does 5% loss at one center cost, when the other centers' cores cannot help it to catch up? | 2.2 times the usual | 1.5 times | The same 14 |

Each is asked twice: briefly, to find what limits it while that can still be cured, and with ten snapshots on the program that is released.

## Method

Each center's three replicas shared one virtual machine of AMD EPYC cores. Packets had 1,500 bytes and went through tunnels that used the same cores, and
`tcp_slow_start_after_idle` was 0. Some machines lost as much time to their host as they used. One client that reads for a hundred centers would time its own link, so each center had
its own, `bench.wide.clients`. They submitted on the next whole second after a result, so now and then some were a second early, which the deadline counts.

## The first pass, at `3ae9b98`

One to eight snapshots each. Only `stitched-62k` had its answers checked.

| Study | Latency, s | Base case ends | Equivalents | Outages | Manifests | Busiest center |
|---|---|--:|--:|--:|--:|---|
| `stitched-62k` | 1.6 to 1.9 | 0.6 | 0.7 | 1.4 | 1.6 | 2.8 CPU-s, 4 MB |
| `faults-65k` | 13.8, 13.9, 22.9, 11.9 | 0.6, but once 9.4 | | | | 80 CPU-s, 57 MB |
| The same, with four pauses at the busiest center | 13.8, 13.2, 25.0, 13.0 | | | | | |
| `members-120` | 15.5, 17.9 | 1.7 | 4.3 | 11.3 | 15.8 | 24 CPU-s, 57 MB |
| The same with one replica each | 15.9, 14.6 | | | | | |
| `areas-70k` | Refused twice | 4.5 | 5 to 12 | | | Over 230 MB |
| `hundred`, with a deadline of 60 s | 33.4 at first, then 28.8 | 15.8 | 18.2 | 26.3 | 26.5 | 43 CPU-s, 80 MB |

I had expected the members' single cores to be the limit. They were busy for a fifth to two fifths of the time. Bytes and round trips set all three large rows.

- **`members-120`:** every exchange waits 150 ms for the slow members. One center then sends its manifest 119 times, about 18 MB. I suspect that the equivalents' relay trees pass through slow members, but did not trace it.
- **`areas-70k`:** hard outages fill the links. That got [a cure](../network/credit-for-long-answers.md), of the refusal and not of the time.
- **`hundred`:** no connection was lost, so the collapse has ended. The base case brings about 70 MB to the combiner, which then computes alone for 3 to 4 s.
- **`faults-65k`:** its fourth file's base case takes 9 s, which would be some 200 round trips. One machine hides that.

## The final runs, at `d358bc1d`

| Study | First, s | Ten more, s | Aim | |
|---|---|---|---|---|
| `members-120` | 27.2 | 25.9, 26.6, 29.5, 26.2, 29.2, 24.9, 29.3, 26.8, 25.7, 26.4 | 5 s | **Missed** |
| `areas-70k` | Refused | 28.7, 29.0, 28.3, 28.6, 28.4, 28.9, 29.8, 28.8, 29.2, 29.6 | 10 s | **Missed** |
| `hundred` | Refused | Seven refused, 29.9, refused, 28.9 | 30 s | **Missed** |
| `faults-65k` | 28.8 | 25.4, 28.6, refused, 24.5, 26.6, 25.3, refused, 27.8, 27.4, 27.9 | | |
| The same, with kills and pauses at the busiest center | Refused | 28.8, 27.0, refused, 29.2, 28.2 | 0.5 s more | **Not shown** |
| `stitched-62k` | 2.5 | 1.86, 1.77, 1.80, 1.84, 1.69, 1.89, 1.83, 1.66, 1.79, 1.70 | | |
| The same, with 5% loss each way at one center | 4.8 | 3.81, 3.72, 3.65, 3.86, 3.63, 4.20, 3.56, 3.16, 3.22, 3.93 | 1.5 times | **Missed:** 2.2 |

**Two rows became much slower between the two commits.** `members-120` has 520 tasks of hard outages where it had 82, and its busiest center takes 119 CPU-s for 24. Every
snapshot was hurried, and up to 141 outages were `undetermined` in place of 2. `faults-65k` takes twice as long, and its fourth file is now refused. More outages leave the
fast path, 37 in place of 1 in `solve_study members-120 --snapshots 1 --outages 500`. That was already so in a build whose only change to the lanes
or the areas was `40b52813`, the cure for a nose in a shallow dip. I did not build that commit alone.

**`hundred` is at the edge of the cycle.** Shortly before, with the credit for long answers, it published three of three in 28.1, 22.7 and 25.7 s. In the final run 100 of its machines had the
previous generation of processors, and the mean center took 21 CPU-s for 17. The hard outages were as many. The programs were not run on the same machines, so the cause is not proved.
The last snapshot's base case and one outage passed the check.

All runs together took 378 core-hours.

No second design was built for any miss, since wrong answers were open for nearly all of this time.

## What went wrong in the runs

- The clients of `faults-65k` ran past the time that I had allowed from the first pass, and left no records. Its times are one replica's, from first hearing of a snapshot to the decision, and its answers were not checked.
- The run with faults ended after five snapshots, when the busiest center vanished. That was just as `bench.wide.strike` ended, which takes the replicas that it has restarted with it. So the combiner was never
  struck. The deadline caps the other times, so they do not show what a fault adds. In the first pass, pauses added up to 2.2 s to a like snapshot.
- One cluster timed nothing, since I had left out SciPy.
- The first check of `hundred` did not end in 100 s. It read the list of 80,000 outages at every center, and `--compared` now limits that. The large studies' lists were compared at three centers, and their solutions at all.

## The questions after delegates

These were written before any machine was borrowed again. One machine cannot hold `hundred`, nor `areas-70k` or `members-300` with three replicas.
Delegates, spans and the sparing of distant areas have never run across real distance.

| Question | Aim, for the slowest snapshot | Least that answers it |
|---|---|---|
| Is `hundred` now bound by its combiner, by one link's bytes, or by its outages? | 30 s | 100 machines of 4 or 8 cores, by area |
| Do the hard outages of `areas-70k` still fill the links, or is it now their round trips? | 15 s | 52 of the same |
| Does `strained-62k` still wait for chains of exchanges? It took up to 45 s | No outage lost to the clock | 14 of the same |
| Do 900 replicas work, and do 29 members at 150 ms and 10 Mbit/s hold up `members-300`? | 15 s | 9 machines of 8 cores, and 291 of one |

Each is asked briefly now, to choose what to work on, and again when that work is in.

## The first pass after delegates, at `3f79856e`

The method was as above, with a deadline of 60 s for the three large studies. Times are the ends of phases in seconds, for the median replica and, after a stroke, the last.

| Study | Each snapshot, s | Base case | Equivalents | Outages | Decided | CPU-s | Busiest center | Idle |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `stitched-62k` | 2.0 to 2.3, in eight | 0.6 | 0.8 | 1.7 / 2.1 | 2.3 | 17 | 2.8 | 93% |
| `strained-62k` | 3.7, 3.7, 11.6, 4.9 | 2.5 | 2.6 | 5.3 / 11.4 | 11.6 | 63 | 14 | 95% |
| `hundred` | 31.0 at first, 29.0, 25.4 | 12.9 | 15.8 / 23.3 | 26.3 | 28.8 | 1,490 | 29 | 90% |
| `areas-70k` | 55 at first, 53 | 6.1 | 7.6 / 12.0 | 49 / 54 | 55 | 2,113 | 88 | 82% |
| `members-300` | 34 at first, then refused after 70 | 4.0 / 9.1 | 12 / 59 | Not finished | 70 | 4,775 | 104 | 81% |

The first two and `areas-70k` had a base case and one outage checked. The answers of `hundred` and `members-300` were not checked. The clients of the last two ran out of the time that I had allowed, so their times are the replicas' own.

- **`hundred`** has only eight hard outages. Its base case brings 61 MB to the combiner. A full link looks like silence: each snapshot had 1,360 hedges, and a second combiner.
- **`areas-70k`** was hurried by the deadline. I had expected links or round trips alone. But its busiest center needs 22 s of its four cores, so the work must fall as well.
- **`members-300`** collapsed, although one machine with one replica each takes 10 s. Hubs do nothing at a distance, so all 900 replicas connected with each other, which took 78 s.
  Messages took eight times the CPU of the solver. The combiner was a member with one core, and [the ledger took 3.3 s](../network/narrow-links-in-a-crowd.md).
- **`strained-62k`** fell from 45 s. What is left is one outage of 118 exchanges, and a minor island whose base case takes 40 round trips.

The pass took 153 core-hours.

## The second pass, at `a26774de`

`members-300` ran at `8e36c73b`. The machines were not the same, and those of the first four rows had an older processor: `stitched-62k` took 1.4 times
the CPU for the same work. So the two passes do not compare closely. The check of `hundred` also ran beside the three studies after it.

| Study | Each snapshot, s | Base case | Equivalents | Outages | Decided | CPU-s | Busiest center | Idle |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `stitched-62k` | 2.5 to 3.3, in eight | 1.0 | 1.2 | 2.4 / 2.9 | 3.2 | 24 | 3.8 | 93% |
| `strained-62k` | 3.0, 4.7, 6.2, 4.5 | 2.4 | 2.5 | 5.5 / 6.0 | 6.2 | 65 | 16 | 91% |
| `hundred` | 30.6 at first, 22.3, 22.7, 25.0 | 4.5 | 6.2 / 7.1 | 17.2 / 19.8 | 22.5 | 1,902 | 53 | 84% |
| `areas-70k` | 55 at first, 53 | 2.4 | 2.9 / 3.3 | 49 / 52 | 53 | 2,180 | 124 | |
| `members-300` | Refused at first, 39, 31 | 4.0 | 8.0 / 12.0 | 24.4 / 26.5 | 30.7 | 1,159 | 100 | 92% |

The CPU of `members-300` is that of its second snapshot, and its phases are the third's.

- **`hundred`** saves 8 s in the base case, and its last equivalents come 16 s sooner. But its outages now take 13 s. The busiest center's CPU rose by 1.8, which is more than the processors explain. That is untraced.
- **`areas-70k`** did not gain. It was still hurried, with 6 outages `undetermined`. Its busiest center needs 31 s of four cores, so no change to the network can reach 15 s.
- **`members-300`** no longer collapses. Its largest center needs 12 s of eight cores, nearly all for hard outages.
- **`stitched-62k`** is slower than in the first pass. I put that down to the machines and the check beside it, but did not show it.

**My mistakes.** I started the replicas and the clients of `members-300` in one command, so some clients began up to 30 s after the others. The first snapshot was pinned
after 25 to 34 s and refused, and the second was pinned after 12 s. I also gave the checks of the three large studies too little time, and none ended. Only the two small studies' answers were checked.
The centers did agree on each solution of `hundred` and `areas-70k`.

The pass took 147 core-hours. All three large rows are now bound by the work of one center, which a single machine can measure.
That was [wrong for `areas-70k`](../hard-outages/the-busiest-centers.md), where two outages of other centers filled the deadline.

## The questions for the program of 0.9.0

These were written before the machines were borrowed. One machine can hold neither study with real cores and distance, and no pass has checked their answers since delegates.

| Question | Aim | Least that answers it |
|---|---|---|
| Does `hundred` publish ten of ten snapshots in time, with right answers? | 30 s each | 100 machines of 4 or 8 cores, by area |
| What does `areas-70k` take without [its two searches for voltage control](../hard-outages/the-busiest-centers.md), are its answers right, and how many are `undetermined`? | 15 s, and 0.1% | 52 of the same, with 4 cores |

## The third pass, at `2a24da06`

The method and the machines' sizes were as in the second pass, with a deadline of 60 s. The machines were new ones, so the passes do not compare closely. Phases and CPU are of the first timed snapshot.

| Study | Each snapshot, s | Base case | Equivalents | Outages | Decided | CPU-s | Busiest center | Idle |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `hundred`, each just after the last | 27.5 at first, 16.1, 14.6, 14.8, 14.1, 13.7, 13.4, 14.9, 14.4, 21.5, 28.6 | 3.9 | 5.7 / 6.5 | 12.5 / 13.3 | 15.8 | 1,294 | 36 | 85% |
| `areas-70k` | 46.4 at first, 37.6, 36.1, 38.2 | 2.3 | 2.7 / 3.8 | 34.3 / 36.5 | 37.5 | 1,318 | 76 | 83% |

| Study | Aim | Checked in the last snapshot | `undetermined`, at most |
|---|---|---|--:|
| `hundred` | **Met:** ten of ten within 30 s, the last narrowly | The base case and 3 outages, in three minutes | 0 of 80,000 |
| `areas-70k` | **Missed:** 38 s for 15 | The base case and 12 outages | 3 of 40,000 |

Both checks passed. They compared the public lists at two centers, and all centers agreed on every solution. The replicas of `hundred` idled on the same machines while `areas-70k` ran,
and in its three snapshots a replica was hurried three times, of 156 replicas.

**The last two snapshots of `hundred` are not explained.** Just before them, 16 clients had missed their turn and submitted 5 s late, which began 13 estimates. So I asked two more questions of the same replicas, and did not check these answers.

| Question | Each snapshot, s | Answer |
|---|---|---|
| Does it slow down as it runs? Ten more, one every 30 s | 15.3, 16.1, 13.7, 15.9, 15.6, 15.4, 14.9, 16.6, 17.3, 16.4 | No |
| Do late feeds slow the next snapshots? 16 centers were 5 s late for the first of four | 18.0 from the last submission, 16.8, 13.6, 16.6 | Not this time |

In the one of 28.6 s, ten centers got their equivalents 10 s after the others. A stalled host would do that, and one machine lost twice as much time to its host as it used. But I did not trace it.

**`areas-70k` lost its two searches, and its outages still take 31 s.** Its busiest center needs 19 s of four cores, its links carry up to 129 MB, which is 10 s, and its longest chain has over 150 exchanges in one process.
Each is near or past the aim by itself. The mean center sends 47 MB as before. Its CPU fell to 0.6, but that of `hundred` fell to 0.66 with no such cure, so most of that may be the machines.

`members-300` was not run again, since [the changes](../hard-outages/the-busiest-centers.md) took only 6% off its busiest center. Its answers have still not been checked on separate machines. The pass took 193 core-hours.
