# Earlier speed across a wide area

> How fast was version 0.4.0 on separate machines, with and without faults, and what limited it?

The manual held these figures until it was cut to those of the present version. "Today" and "this version" mean the commits that are named.

With 40 ms between centers, and 4 cores and 100 Mbit/s at each, 14 centers publish 62,000 buses of public networks and
3,000 outages in about 1.5 s on an ordinary day, and in 2.3 s when dozens of outages end in collapse. 40 or 52 centers take
8 to 27 s. 100 centers published nothing within 120 s. [performance.md](earlier-speed-on-one-machine.md#on-separate-machines) has more studies.

## Method

[`bench.wide`](../../../bench/README.md#on-other-machines) drove commit `5368c7b` over HTTPS, from machines outside the limited links, with new
data in every snapshot. Each center's three replicas shared one virtual machine of 4 AMD EPYC cores, and other federations
sometimes idled on it. Such machines' speeds can differ by a factor of two. Their traffic went through tunnels that used the same
cores, with packets of up to 60,000 bytes. Delay, loss and caps on sending were imposed, and `tcp_slow_start_after_idle` was 0.
The deadline was 120 s for the long list, the slow links and 40 centers or more, and otherwise 30 s.

Each row is one run. In each that published, the last snapshot's base case and a sample of its outages passed
[the check](../../../bench/README.md#the-check). The sample was 12 in the runs of 100 snapshots, 2 with 40 centers or more, and otherwise 6.

The long list has the 3,000 outages of `stitched-62k`, and others drawn evenly: 21,000 of one element, and 2,000 each of a busbar,
of parallel circuits, and of two branches at one bus. The slow links have a round trip of 100 ms, 10 Mbit/s and 0.5% loss.
[benchmark.md](../../../bench/README.md) describes `east` and `hundred`.

## Publish latency

The aim is for the p99, which in a short run is the worst snapshot. Both leave out the first after a start. **Every row misses its aim**,
the bad day and the slow links narrowly. Only `hundred` had a snapshot refused.

| Study | Centers | Snapshots | First, s | Median, s | p99, s | Worst, s | Aim, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| `stitched-62k`, an ordinary day | 14 | 100 | 2.19 | 1.46 | 1.66 | 1.74 | 1.2 |
| `strained-62k`, a bad day | 14 | 100 | 2.93 | 2.32 | 3.11 | 3.26 | 3 |
| `stitched-62k` with the long list | 14 | 10 | 11.8 | 6.0 | | 6.8 | 5 |
| `strained-62k` on the slow links | 14 | 6 | 22.5 | 8.3 | | 10.1 | 10 |
| `continent-250k` | 40 | 10 | 29.7 | 22.7 | | 26.9 | 8 |
| The same, with 8 cores at its two busiest centers | 40 | 10 | 33.5 | 11.6 | | 13.5 | 8 |
| `east` | 52 | 10 | 21.8 | 10.5 | | 24.1 | 10 |
| `hundred` | 100 | 1 | Refused | | | Refused | 30 |

Commit `5b27991` had a p99 of 2.32 and 6.33 s in the first two rows, on other machines of this kind. With 8 cores at every center, its
first snapshot of `continent-250k` took 21.9 s. That one now needs a deadline above the default of 30 s; why was not traced.
On 4 cores, [an earlier commit](../snapshots/fifty-and-a-hundred-centers.md) took 16 s for a later snapshot.

A replica paces what it sends to peers that are 5 ms away or more, by each route's round trip. It pings every peer every
3 s, or more rarely from 64 replicas on, at a moment when it has nothing under way, and believes a longer route once five echoes over 2 s agree. It logs
`event=route_is_far` or `route_is_near` when a peer crosses those 5 ms. In `experiments.transport.longer_route`, 18 replicas
on one machine with 10 Mbit/s each, the round trip rises from 1 to 40 ms under snapshots without a gap. Those of the first
10 s took 1.6 to 2.1 s, and the rest 1.2 to 1.4 s, as after a restart.

### Earlier runs on a synthetic study

These cases have not been measured again. They are from commit `f181e6f`, or `57bdff1` where a row has a †, with packets of 1,500 bytes,
and predate the present method for hard outages. The study is
`tieline synth --seed 2 --skew 0.8 --limited-share 0.33 --multi-element-share 0.05`, which is easier than the public networks.
*Together* is the layout above. *Apart*, each replica has its own machine and a third of the center's link, and siblings have the full delay.

| | Layout | Snapshots | Median, s | Worst, s | Aim, s |
|---|---|---|---|---|---|
| No faults | together | 150 | 0.96 | 1.58 | 2 |
| | apart | 57 | 1.44 | 1.69 | 2 |
| Every branch and generator: 98,582 | together † | 6 | 6.3 | 7.1 | 30 |
| 100 ms, 2 Mbit/s, 0.5% loss; answers not checked | together | 1 | 53 | 53 | 300 |
| Three clients read at one center without pause | together | 40 | 0.99 | 1.10 | 2 |

### With faults

On `stitched-62k`, with each replica on its own machine of 4 cores, 40 ms and 33 Mbit/s apart, one replica was killed or paused
between 0.2 and 1.4 s into a snapshot: the combiner, one of the busiest center, or another. This is one run, too short for a p99.
It had no [standby](../../../docs/internals/protocol.md#calls), and only the answers with no fault were checked.

| | Snapshots | Median, s | Worst, s |
|---|--:|--:|--:|
| No fault | 16 | 2.27 | 2.71 |
| One victim | 16 | 2.59 | **3.85** |

A fault should add at most 0.5 s to the slowest snapshot. That held for all but the worst, where the replica with the busiest center's
first batch paused late, and a sibling began that batch again. [The journal](../snapshots/what-a-failed-replica-cost.md#keeping-what-the-replica-had-done)
has the other designs. Watching for faults costs about 230 probes per replica and snapshot, of under 100 bytes each. On these full
links it led to about 20 needless second requests in a snapshot.

The rest is from the synthetic study, and predates the standby and the restoring of details.

| Apart | Snapshots | Median, s | Worst, s | Aim, s |
|---|---|---|---|---|
| Each snapshot's combiner paused for 2.5 s, at a random moment | 33 | 1.86 | 2.85 | 3 |
| Each snapshot's combiner killed, and started again after 1.5 s; snapshots 5 s apart † | 25 | 1.55 | 2.89 | 3 |
| The same with no gap between snapshots, so that faults overlap | 33 | 1.62 | **3.69** | 3 |
| A replica of the busiest center killed or paused for 2.5 s, ten times | 41 | 1.56 | 2.57 | 3 |
| One replica of every center down | 29 | 1.51 | 1.59 | 3 |
| A replica of the busiest center stopped for 90 ms in every 100 | 30 | 1.68 | 1.98 | 3 |
| A busy replica's disk held to 20 operations a second | 29 | 1.50 | 1.81 | 3 |
| The busiest center paused for 2 s in every 6 | 25 | 1.51 | 3.63 | 2.5 over no faults |

The bold figure misses its aim. Two combiners in a row were of one center, and the second was killed before the first
had returned, so that center had no majority for 1.8 s. The other 32 snapshots took at most 1.82 s. A pause costs more
than a crash, since it must be waited out, and most when it takes [details](../../../docs/internals/protocol.md#answers-and-seals) with it.

Three federations, together, published 1,011 snapshots in all while 2,352 replicas were killed or paused for 2.5 s at
random: one in every center, every 8.5 s. None was refused. Their medians were about 1.3 s, their p99 up to 2.71 s, and
the worst 3.25 s.

Under overload, together, 80 snapshots arrived 0.3 s apart. 25 were published, the newest among them, each within 1.36 s,
and 55 were `superseded`. The longest gap was 1.1 s, and memory stayed as it was.

## Where the time goes

A snapshot needs 4 round trips in a row, plus one for each exchange of the base case and of the slowest outage;
[that entry](../snapshots/a-snapshots-critical-path.md) lists them. Most outages take one or two exchanges, and one near collapse far more.
These are means, at the center where each phase ends latest.

| Phase ends at, s | Ordinary day | Bad day | Long list | Slow links | `continent-250k` | `east` |
|---|--:|--:|--:|--:|--:|--:|
| Base case | 0.35 | 0.43 | 0.39 | 1.7 | 0.9 | 2.0 |
| Equivalents | 0.43 | 0.53 | 0.50 | 3.0 | 1.4 | 2.3 |
| Outages | 1.18 | 2.05 | 5.4 | 6.9 | 20.5 | 10.7 |
| Decided | 1.42 | 2.34 | 6.1 | 8.5 | 22.4 | 11.6 |

## Sizing a center

| Per snapshot, at the center with the most | Ordinary day | Bad day | Long list | `continent-250k` | `east` |
|---|--:|--:|--:|--:|--:|
| CPU, all replicas, s | 2.4 | 5.3 | 17.7 | 64 | 24 |
| The same at the mean center | 1.0 | 1.6 | 5.8 | 8.4 | 5.9 |
| Sent to other centers, MB | 3.4 | 4.7 | 15 | 70 | 32 |
| Sent among siblings, MB | 5.6 | 5.4 | 34 | 57 | 19 |
| Peak memory of a replica, MB | 188 | 409 | 594 | 1,530 | 997 |

Three machines of 4 cores and 2 GB are enough for a center of the 14. With 3,000 outages, 10 Mbit/s serves their bad day on a
cycle of 30 s. For disk space, see the [retention settings](../../../docs/operations.md#settings).

## What limits it

| Study | Limit |
|---|---|
| The long list, `continent-250k` | The busiest center's CPU. Its work alone fills 4 cores for 4.4 and 16 s, while most machines idle. Give that center more cores. |
| `east` | The outages take three fifths of the time, and the busiest center's work fills 4 cores for 6 s. Why one snapshot's outages took 20 s was not traced. |
| `hundred` | Probably messages. Of each of two snapshots the equivalents were reduced within 16 s, and the outages ended at 90 to 99 s. The tunnels and the kernel took much of the CPU, TCP timed out 12,000 times at the median machine, and each replica lost 37 to 348 connections. |

An earlier commit [published `hundred`](../snapshots/fifty-and-a-hundred-centers.md) in 101 s and then 25 s. Whether the code or the
machines made the difference is not known. Do not count on 100 centers.

The present version has been tried with over 100 centers only on one shared machine, over loopback. There 120 centers of three replicas
[published](../network/messages-among-many-centers.md) 12,000 outages in 17 to 26 s, on 15 busy cores.
