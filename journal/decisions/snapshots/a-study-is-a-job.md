# A study is a job

> How does a solve that is never published run beside the live ones?

## The problem

An operator could try a remedy only on an export with frozen ties, which found one of two overloads and eleven false
ones. A true answer needs every area. But a solve was tied to a snapshot's ID, its announcements, the seal and the ledger.

## Options

| Design | For | Against |
|---|---|---|
| The live round under another ID, without seal and ledger. Not built | Failover in mid-solve, and all replicas' cores | Every replica opens and factors every study, and sends details to its siblings. That machinery exists to make results durable, and a study needs none. An absent center would sit in every relay tree. |
| The same roles on a second messenger. Not built | Nothing shared with live calls | A second failure detector, with its own probes and a broadcast at every start |
| **One delegate for each center, in memory, on the live messenger** | A third of the factorisations. No ledger and no write to the store, so it cannot publish by mistake | A failed delegate loses the attempt. A study of a long list uses one replica's threads in each center |

The solver's interface was already a job's: drivers, questions and answers. So the study shares that, the base's summary, the
cancellation timer, the check of misread answers, and all of reading and rendering. Only the loop that carries questions is written a second time.

Failover came from calls, with no protocol of its own. A request prefers the delegate, and a sibling declines it as lost, which
ends the attempt just when the delegate is gone. Each delegate holds a call open at the conductor, so it is freed when
that ends or dies. Each sibling of the conductor calls it for the outcome, which both copies the result and moves the study if the conductor fails.

## Giving way

| Simulator: 3 centers, 40 ms, one core a replica | Slowest of five snapshots |
|---|---|
| No study | 1,016 ms |
| Fifty studies at the lowest priority, one computation at a time | 1,188 ms |
| The same, and none starts while a snapshot is being solved | 1,016 ms |

Priority alone fails because a snapshot is a chain of exchanges. A study takes the core in every gap, and each exchange then
waits for it. The price is that a federation whose solves fill the whole cycle finishes no study.

Real processes, by `bench.overload.studies`: 6 centers, 6,000 buses, 600 outages, 40 ms, one emulated core a center, on a machine
that other builds kept busy. Each cell has the median and the slowest of six snapshots, in seconds.

| Turn | Alone | Beside fifty studies of all outages |
|---|---|---|
| 1 | 0.631, 0.663 | 0.642, 0.714 |
| 2 | 0.609, 0.680 | 0.616, 0.668 |
| 3 | 0.581, 0.595 | 0.591, 0.611 |

Eighteen snapshots give no true 99th percentile, and 62,000 buses were not tried in this way. There, one tie opened and one outage took
0.664 s at the median and 0.767 s at worst, over 14 centers with two emulated cores each.

Each study solves on a fork of the solver, which shares the ordering and nothing that is learned. Otherwise a study of an
odd state would be the next snapshot's warm start.

## What was wrong at first

- Studies' responses counted as progress, so a client that polled could hide a stalled snapshot from the hedging. And a study
  that waited was hedged for a stall, and so joined twice. Calls with no snapshot now take no part in either.
- A snapshot whose center had died in mid-solve still counted as being solved, and would have held its own advisory study back until the deadline.
- A conductor that alone was cut off failed the study as `unreachable`, also for the sibling that had taken over.
- A delegate that could not reach its siblings used its own copy of a forecast, which they had replaced. A tester found that. It now declines.
- After a silence two siblings could both have joined, and the wrong one then held a question until the deadline. Requests now name the delegate.
- One advisory study for each center that asks would cost as many snapshots as there are centers. They now derive the same ID
  and take turns, and each delegate collects its own center's results from the first.

## Not done

Studies are not stored, since they can be asked for again. Forecasts were not either, until a tester lost one in a rolling restart.
They became rows of each replica, outside the store and its catching up, and then [notes in the store](../storage/notes-in-the-store.md).
A center that returns keeps its name but takes a new ID, since the ledger's seats and absences are by ID and never end.
