# Earlier speed on one machine

> How fast were the versions up to protocol 8, and their commands, store, ledger and importer?

The manual held these figures until it was cut to those of the present version. "Today" and "this version" mean the commits that are named.

## Today's program

Commits `7dbb7d4` (0.6.0) and `bc7577f` ran alternately, three times each, on a quiet virtual machine of 32 cores, with three replicas at each center.
A run is `tieline replay --period 0 --count 3`, and its latency is the slower of the last two. Ratios are of medians. Outages were counted, and not checked.

| Study | Latency in each run, s | Against 0.6.0: latency | CPU time | Memory |
|---|---|--:|--:|--:|
| `stitched-62k` | 1.5, 1.0, 0.9 | 1.15 | 0.99 | 1.15 |
| `strained-62k` | 3.3, 2.6, 2.6 | 1.53 | 1.51 | 1.47 |
| `europe-13k` | 3.4, 3.5, 3.4 | 1.14 | 1.08 | 1.06 |
| `continent-250k` | 27.7, 27.3, 27.6 | 1.23 | 1.19 | 1.41 |
| `faults-65k`, with 40,000 faults | 19.8, 19.1, 17.5 | 1.12 | 1.41 | 1.81 |
| `members-120`, with 120 centers | 8.4, 7.9, 7.5 | 0.59 | 0.55 | 0.74 |

The host was busy in the first run of 0.6.0. Without it, the last row's ratio of latency is 0.65.
Most of the excess is the [closing check of hard outages](../hard-outages/turns-by-the-curves-length.md).

## The studies

They are not in the repository. [benchmark.md](../../../bench/README.md) shows how to measure a study of your own.

| Study | Buses | Centers | Ties | Outages | Character |
|---|--:|--:|--:|--:|---|
| `stitched-62k` | 62,427 | 14 | 480 | 3,000 | 14 public cases joined, on an ordinary day |
| `west-10k` | 10,000 | 16 | 521 | 3,000 | case_ACTIVSg10k by its own areas |
| `europe-13k` | 13,659 | 24 | 1,155 | 3,000 | case13659pegase by its own zones |
| `strained-62k` | 62,000 | 14 | 480 | 3,000 | Loaded toward collapse, with tight reactive limits |
| `continent-250k` | 250,000 | 40 | 2,000 | 20,000 | Areas of 118 to 26,000 buses |

Four bad days are made from `stitched-62k`. Their snapshots are normal, bad, normal, bad.

| Day | What happens |
|---|---|
| `village` | A load of 0.2 MW goes onto a neighbour's weak standby feed. |
| `busbars` | Faults on the 300 busiest busbars join the list, and the load is a little higher. |
| `peak` | Load and generation rise nine tenths of the way to where a central solver fails. |
| `pocket` | One radial load rises to 99.9% of what its feeder can carry. |

## Method

Every center had three replicas, with default physics and deadline, TLS and fsync. [The benchmark](../../../bench/README.md) submits new data
in every snapshot, at all centers at once. Latency runs from then until it has read the solution at every center. The first
snapshot is a cold start and is given apart. CPU time and bytes are means per later snapshot. All machines were virtual, on shared hosts.

## On one machine

All replicas and the client shared a virtual machine with 32 AMD Zen 3 cores (AVX2) that ran nothing else. A Zen 5 takes about
half as long. Every snapshot was published. In each run, the last one's base case and 12 outages passed [the check](../../../bench/README.md#the-check).

### Against version 0.3.0

Commits `7ef46f0` (0.3.0) and `5368c7b` ran alternately, three times each. Each used its own copy of the benchmark, without the
last two phases, which time new models and idling. Only the newer has `--memory-snapshots`.

    /usr/bin/python3 -m bench STUDY --snapshots 100 --read-snapshots 0 --checks 1
    /usr/bin/python3 -m bench STUDY --snapshots 2 --read-snapshots 0 --checks 1 --contingencies all --memory-snapshots 1

Each cell gives the median of the three runs, then the worst.

| `stitched-62k` | 0.3.0 | This version | Ratio | Aim | Goal |
|---|---|---|---|---|---|
| 3,000 outages: p99, s | 1.25, 1.35 | 1.08, 1.14 | 0.87, 0.84 | 0.5, **missed** | 0.3, **missed** |
| Median, s | 1.11, 1.13 | 0.91, 0.94 | 0.82, 0.83 | | |
| First snapshot, s | 1.22, 1.75 | 1.13, 1.16 | 0.92, 0.67 | | |
| CPU-s | 26.5, 27.0 | 21.1, 22.1 | 0.80, 0.82 | 0.6, **missed** | 0.35, **missed** |
| Sent, MB | 26.6, 26.6 | 21.7, 21.7 | 0.82, 0.82 | | |
| Memory after the last snapshot, GB | 2.98, 3.00 | 3.07, 3.07 | 1.03, 1.03 | | |
| Stored, with the detail that [expires](../../../docs/operations.md#retention), MB | 35.1, 35.1 | 28.3, 28.3 | 0.81, 0.81 | | |
| Kept for good, MB | 9.66 | 3.27 | 0.34 | 0.5, met | 0.2, **missed** |
| All 96,621 outages: the slower of two snapshots, s | 16.8, 18.8 | 8.3, 9.3 | 0.49, 0.50 | | |
| CPU-s | 461, 463 | 218, 244 | 0.47, 0.53 | 0.5, met in two runs of three | 0.25, **missed** |
| Sent, MB | 245, 246 | 197, 198 | 0.80, 0.80 | | |
| Memory after the last snapshot, GB | 10.0, 10.1 | 3.4, 3.7 | 0.34, 0.37 | | |
| Memory at its peak, GB | Not measured | 5.4, 5.6 | | 5, **missed** | 3, **missed** |
| Stored, MB | 627, 627 | 493, 493 | 0.79, 0.79 | | |

What is kept for good comes from one run each of `python3 -m bench.kept STUDY --snapshots 12`, on another machine.

The outages' CPU time sets the latency. In the median run the base case ends at 0.09 s, the outages run from 0.16 to 0.81 s, and the
snapshot is decided at 0.90 s. The 21 CPU-s alone fill 32 cores for 0.66 s.

### Bad days

Each row is one run of commit `5368c7b`, by the first command above, on the same machine.

| Study | Snapshots | First, s | Median, s | Slowest, s | CPU-s | Sent, MB | Memory, GB | Most without a solution |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `busbars` | 32 | 1.71 | 1.45 | 1.75 | 37 | 29 | 4.0 | 39 |
| `strained-62k` | 48 | 1.68 | 1.52 | 1.89 | 36 | 22 | 4.0 | 49 |

A bad day's p99 should be within 3 times that of the same network's ordinary day, and the goal is 1.5. The slowest snapshot of
`busbars` took 1.6 times the p99 of `stitched-62k`. That meets the aim and misses the goal, but it rests on 32 snapshots of one kind of bad day.

## On separate machines

Each center's three replicas shared a machine with 4 AMD EPYC cores, 40 ms and 100 Mbit/s from the others. Each row is one run of
commit `5368c7b`, by the method of [wide-area.md](earlier-speed-across-a-wide-area.md#method), which also has longer lists, slower links and more centers.
Every snapshot was published, and each run's check passed. No snapshot should take over 10 s, or 20 s for `continent-250k`.

| Study | Snapshots | First, s | Median, s | Slowest, s | Busiest center's CPU-s | Most collapses |
|---|--:|--:|--:|--:|--:|--:|
| `stitched-62k` | 100 | 2.19 | 1.46 | 1.74 | 2.4 | 2 |
| `west-10k` | 8 | 2.41 | 2.01 | 2.37 | 1.7 | 5 |
| `europe-13k` | 8 | 4.92 | 4.26 | 4.87 | 4.2 | 8 |
| `strained-62k` | 100 | 2.93 | 2.32 | 3.26 | 5.3 | 49 |
| `village` | 7 | 2.12 | 1.46 | 1.61 | 2.2 | 2 |
| `busbars` | 7 | 3.78 | 2.64 | 2.86 | 6.2 | 37 |
| `peak` | 7 | 2.31 | 2.11 | 2.75 | 3.5 | 17 |
| `pocket`, without drift | 4 | | 1.20 | 2.95 | 2.3 | 7 |
| `continent-250k` | 10 | **29.7** | **22.7** | **26.9** | 64 | 64 |
| The same, with 8 cores at its two busiest centers | 10 | **33.5** | 11.6 | 13.5 | 55 | 64 |

`pocket` first ran with drift. That took its load 1% past the feeder's limit in one snapshot of eight, which was refused as
`diverged` in 3.8 s. The central oracle finds no solution for it either. The others took up to 2.95 s, and the first 2.48.

## Were the answers right?

An outside checker joined all centers' answers for each study's last snapshot. It tested the base case and a sample of
outages against the whole network's equations and an independent central solver, and the margins of branch outages'
collapses against a central continuation. The sample favours outages that have no solution, that split the network, that
lose several elements or that have the most violations.

On commit `5b27991` all nine studies passed, with no outage `undetermined` in their last snapshots. Voltages were within
1e-5 pu of the central solver's. The sample was 250 outages, with each federation on one machine of 8 cores.

For `continent-250k` it was 25 outages, five of them collapses, from a run on 40 machines. The checker's tests were
spread over several machines, since its solver takes up to 19 minutes to fail on one collapse of that size.

[validation.md](earlier-validation.md#strained-studies) has the results for freshly drawn studies, and the known misses.

## Against central solvers

    /usr/bin/python3 -m bench.peers STUDY --peers lightsim2grid --snapshots 10 --repeats 2

[The race](../../../bench/README.md#speed-beside-the-peers) gives lightsim2grid 1.3.2, in its fastest correct mode, the same snapshot, outages
and 32 Zen 3 cores. It is timed on the outages alone; Tieline from submission to read. *Ideal* is the peer's CPU time divided by 32.
The ratios divide its better time by Tieline's slowest of ten snapshots in the same run.

| Study | Commit | The peer: an outage on one core | Wall time | Ideal | Tieline | Ratio: wall | Ideal |
|---|---|---|---|---|---|---|---|
| `stitched-62k` | `f28bf1e` | 268 ms | 45.9 to 46.8 s | 31.3 s | 1.31 s | 35× | 24× |
| `strained-62k` | `7aa9fa1` | 270 ms | 52.6 to 53.2 s | 33.7 s | 1.90 s | 28× | 18× |

In each study the base case and 16 outages agree within 2e-5 pu. On `strained-62k` the peer converges on one outage for which Tieline
has no solution, but to a state that breaks the reactive limit rules. One outage there, in an island without a solution, is left out.

PowSyBl Open Load Flow, in pypowsybl 1.18.0, took 4.8 s for an outage of `stitched-62k` on one Zen 5 core, which is an ideal of 2,300 s.
That is rough: it is scaled from 32 outages, beside commit `89b7136`, and the machine was busy for part of the run.

gpusim2grid's published figure is 8,803 outages with outer loops in 0.3 s on one GPU, for a Jacobian of 14,364 rows. That is 29,000
outages a second. On 32 Zen 3 cores Tieline publishes 2,800 a second from a list of 3,000, and 11,600 from the whole list, for a network
whose Jacobian has about eight times as many rows. The networks and the hardware differ, and we have not run it, so this ranks neither.

## Measured on earlier versions

These studies have not been measured on one machine since commit `5b27991`. Each range covers three runs on 32 AMD Zen 5 cores, of
the study's own six snapshots without drift, or three of `continent-250k`. The aims are 3 s (5 s on a bad day), 6 GB and 100 MB; for
`continent-250k` the only aim is 15 s, which its cold start missed twice.

| Study | First, s | Median, s | Slowest, s | CPU-s | Sent, MB | Memory, GB |
|---|---|---|---|---|---|---|
| `west-10k` | 0.69 to 0.80 | 0.58 to 0.60 | 0.65 to 0.72 | 10 to 11 | 40 | 1.9 |
| `europe-13k` | 2.16 to 2.50 | 1.47 to 1.62 | 1.57 to 1.90 | 17 to 19 | 67 | 5.3 |
| `village` | 0.49 to 0.69 | 0.35 to 0.45 | 0.49 to 0.52 | 7 to 8 | 17 to 18 | 2.4 |
| `peak` | 0.57 to 0.71 | 0.73 to 0.92 | 0.98 to 1.11 | 15 to 18 | 31 | 2.8 |
| `pocket` | 0.67 to 0.70 | 1.00 to 1.24 | 1.30 to 1.44 | 11 to 12 | 24 | 2.6 |
| `continent-250k` | **11.9 to 17.4** | 8.2 to 8.8 | 8.4 to 9.4 | 211 to 226 | 411 to 413 | 23.0 to 25.0 |

On 32 Zen 3 cores, commit `ed860f2` took up to 2.11 s for 15 snapshots of `europe-13k`. It took up to 20.3 s for two of `continent-250k`,
after a first of 24.8 s. [Drawn studies](earlier-validation.md#strained-studies) can be harder than any of these. In one run
each, three with very many ties took up to 3.6, 8.1 and 9.1 s, 9.6 GB and 480 MB. One with 370 collapses in a snapshot took 20.5 s.

A network of 60 buses at 99.9% of its greatest load, where 97 of 116 outages collapse, took 1.6 to 1.8 s against an aim of
5 s, and sent 60 MB. Its 15 replicas and the client were pinned to two Zen 5 cores.

The next figures predate the present method for hard outages, and have not been measured again. They are from
`python3 -m bench STUDY --snapshots 200` on 32 AMD Zen 5 cores, and
from commit `a22d83f` unless they name another. [benchmark.md](../../../bench/README.md) defines them.

| Run | Result |
|---|---|
| `synth:uneven`, 2,000 snapshots with `--retain-gb 0.05`, commit `57bdff1` | Memory was 2.68 GB after 400, and 2.74, 2.75, 2.76 and 2.78 GB after each further 400. |
| Reading `stitched-62k` while a snapshot is being solved: median, then slowest or next | `latest` 2 and 22 ms, an area 10 and 75 ms, an area after one outage 12 and 173 ms |

### More outages

![Publish latency against the number of outages](latency.svg)

    /usr/bin/python3 -m bench.curve STUDY docs/latency.svg --outages 100 1000 3000 10000 30000 100000 --snapshots 5

The plot draws outages at random from `stitched-62k`, and needs `python3-matplotlib`. From 3,000 on, the lists include
outages without a solution.

## The commands

`python3 -m bench.commands build/bin/tieline` prints this table in about six minutes. It works at the largest center of
two synthetic studies, with three replicas to a center:

| Study | That center's buses | Ties | Own outages |
|---|--:|--:|--:|
| Tidewater: 14 centers, 62,000 buses, 3,000 outages | 9,584 | 93 | 544 |
| Tenfold: 2 centers, 104,000 buses, 4,600 outages | 95,327 | 690 | 4,149 |

Each figure is the median of three runs. A read by ID finds no cached answer, and each snapshot and model is new. CPU is
that of the client and the center's replicas; for `demo` it leaves out the replicas. These are from 26 cores of a busy
AMD EPYC virtual machine, at a load average of 25 to 40.

| Milliseconds | Tidewater | CPU | Tenfold | CPU |
|---|--:|--:|--:|--:|
| `synth`, one snapshot | 1,004 | 1,002 | 2,420 | 2,420 |
| `split` | 515 | 421 | 399 | 382 |
| `check` | 35 | 35 | 185 | 185 |
| `init` | 52 | 48 | 217 | 211 |
| `card` | 34 | 33 | 180 | 176 |
| `place` | 43 | 40 | 185 | 182 |
| `renew` | 34 | 30 | 38 | 35 |
| `federate` | 29 | 28 | 26 | 26 |
| `replay`, one snapshot | 812 | 794 | 29,788 | 85,616 |
| `status` | 86 | 86 | 26 | 52 |
| `status ID` | 22 | 22 | 26 | 50 |
| `watch`, three outcomes | 24 | 24 | 27 | 54 |
| `show` | 28 | 29 | 67 | 71 |
| `show --ties` | 25 | 24 | 25 | 26 |
| `show --contingencies` | 39 | 39 | 89 | 90 |
| `show --area` | 88 | 90 | 737 | 752 |
| `show --area --json` | 50 | 48 | 255 | 266 |
| `show --contingency` | 55 | 46 | 528 | 529 |
| `export --csv` | 96 | 84 | 588 | 593 |
| `export --matpower` | 67 | 61 | 432 | 445 |
| `export --matpower --contingency` | 86 | 78 | 855 | 864 |
| `GET /v1/solutions/ID/area` | 14 | 12 | 78 | 83 |
| `GET /v1/solutions/ID/area?lists=violations` | 7 | 5 | 32 | 32 |
| `GET /v1/solutions/ID/area?contingency=KEY` | 31 | 26 | 590 | 596 |
| `GET /v1/solutions/ID/case` | 19 | 17 | 172 | 177 |
| `Client.area` | 47 | 47 | 467 | 480 |
| `Client.area`, after an outage | 65 | 62 | 938 | 948 |
| `verify` | 423 | 1,221 | 12,907 | 58,034 |
| `backup`, three solutions | 41 | 36 | 217 | 196 |
| `restore` | 50 | 38 | 199 | 189 |
| `PUT /v1/snapshots/ID` | 8 | 17 | 28 | 69 |
| `submit` | 31 | 35 | 58 | 72 |
| `Client.submit`, a file | 8 | 11 | 46 | 44 |
| `Client.submit`, a DataFrame | 25 | 28 | 178 | 189 |
| `POST /v1/models` | 53 | 128 | 494 | 1,641 |
| `submit --model` | 84 | 152 | 574 | 1,704 |
| `Client.register_model` | 64 | 133 | 471 | 1,589 |
| `approve` | 27 | 27 | 26 | 103 |
| `node`, until healthy again | 453 | 254 | 395 | 415 |
| `down` | 104 | 53 | 141 | 901 |
| `up` | 989 | 1,061 | 1,010 | 4,369 |
| `demo`, one snapshot | 3,226 | 1,598 | 33,405 | 3,089 |

Under 10 ms at both sizes:
`GET /`, `GET /v1/openapi.json`, `GET /v1/health`, `GET /v1/status`,
`GET /metrics`, `GET /v1/snapshots/ID`, `GET /v1/events`, `GET /v1/solutions/latest`,
`GET /v1/solutions/ID`, `GET /v1/solutions/ID/contingencies`, `Client.status`, `Client.wait`,
`Client.events`, `Client.solution`, `Client.contingencies`, `POST /v1/approvals`.

Solving, and rebuilding the state after an outage, grow faster than the center does, since both factor its equations.
On that busy machine one snapshot of the tenfold study takes all of the default deadline.
`verify` rebuilds 100 such states. `synth` factors the whole network, and takes a minute for 620,000 buses.

## The store

`ninja -C build storage_cost` builds the measurement. It runs real stores and disks in one process, with messages
passed in memory. These figures are from a 32-core Xeon virtual machine with ext4, which other work kept busy.

| Command: `build/bin/storage_cost ...` | Figure | Result |
|---|---|---|
| `latency /tmp 1000 30` | Until 14 centers of 3 have all saved a 100 kB submission; a 1 MB seal. Medians of three runs | 19 to 25 ms; 36 to 69 ms |
| `latency /tmp 30000 3` | The same for a 30 MB seal, one run | 0.9 s |
| `empty /tmp 1000 1000` | An empty disk behind 1,100 solutions of 1 MB: healthy; all copied | 0.24 s; 11 s |
| | Median seal before and during that copy | 5.6 ms; 6.1 ms |
| `growth /tmp 1 40000` | Median seal and memory of three replicas, at 8,000 snapshots; at 40,000 | 3.0 ms, 21 MB; 3.4 ms, 23 MB |
| | Healthy at 40,000 snapshots, from its own disk; from an empty one | 0.28 s; 18 s |
| `open /tmp 2 100000` | Checking the rows of 100,000 snapshots, 570 MB, at a start: in the page cache; not in it | 1.2 to 1.6 s; 1.8 to 2.1 s |

Every start checks the whole database, so it takes about 20 s longer for each year of snapshots, and ten times that
if the database does not fit in memory. The time from an empty disk grows with the number of snapshots, since it copies every record. A restored backup copies
only what it has missed.

With the rows, all 42 replicas of `stitched-62k` keep 4.9 MB of a snapshot for good. Its detail takes about 0.4 MB more at each:

    /usr/bin/python3 -m bench.kept path/to/stitched-62k

## The ledger

Messages between centers, with three replicas and one core in each, 40 ms and 100 Mbit/s apart. They include idle traffic, up to a second
afterwards. `TIELINE_CENTERS=300 build/bin/ledger_test --gtest_filter='Traffic*'` counts them in the simulator.

| Centers | 14 | 100 | 300 |
|---|--:|--:|--:|
| A cold start | 6,500 | 9,800 | 65,000 |
| Every center registers a model | 26,000 | 9,100 | 14,600 |
| A solution, after phase 1 | 1,740 | 730 | 1,870 |
| Its proposer sends | 0.08 MB | 0.17 MB | 0.76 MB |
| All know it after | 48 ms | 121 ms | 218 ms |

## The importer

    /usr/bin/python3 -m bench.importing.speed case_ACTIVSg10k.m

From an export's arrival until a center of three replicas has saved it, with new loads in each. The median and the worst, on two cores of a
busy AMD EPYC:

| Export | 10,000 buses, 5 cycles | 70,000 buses, 3 cycles | The importer's memory |
|---|--:|--:|--:|
| CGMES, SSH and SV | 1.5 s, 1.6 s | 9.5 s, 10.0 s | 2.3 and 13 GB |
| IIDM | 1.4 s, 1.9 s | 10.8 s, 11.0 s | 1.8 and 7 GB |
| RAW | 2.6 s, 4.4 s | 23 s, 27 s | 1.6 and 7 GB |

These have no switches, and no controls to hold, which adds a power flow to each cycle. A CGMES export with new equipment, or with an
estimator's mismatches as `SvInjection`, is loaded anew: 13 s and 80 s. Every snapshot published but the larger CGMES ones, in which the
round trip through PowSyBl's export spoils one line between unlike voltages. The import names its two buses as unbalanced.
