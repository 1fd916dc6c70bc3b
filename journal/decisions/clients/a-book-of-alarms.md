# A book of alarms

> Where do latched alarms live, so that every replica has the same, and no snapshot waits for them?

**Partly superseded** by [A book that only caches](a-book-that-only-caches.md).

## The problem

A shift on 0.8.0 showed that a comparison of two solutions is no alarm list. With 0.5% of noise in the loads, 9 of 12
cycles had new alarms, and a real trip was marked for one cycle. An estimate's overload reached no alarm at all. An alarm
that latches has a memory: of every solution since it was raised, of estimates, and of acknowledgements. It must be the
same at every replica, also at one that comes back with an empty disk.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
|---|---|
| Fold all stored solutions at each start | Estimates are in memory only, and solutions expire. An alarm that has stood for a week needs 20,000 of them. |
| Each replica keeps its own list | The lists part for good over an estimate that one has missed, and an empty disk forgets acknowledgements. |
| Records in the ledger | Other centers would see when a center has alarms. |
| Paxos for each step, as for a study's end | More round trips and two notes for each snapshot, to order steps that nearly always commute. |
| **One note that any replica advances** | The highest version wins, so a rival can overwrite a step. But every input can be read again. |

So the book needs no consensus, as long as a step that loses is repeated. Solutions are stored. An estimate is remembered
by its study's ID, and is taken again, even after a newer solution, if the book that prevails lacks it. Acknowledgements
are the one input that cannot be made again. Each replica saves them in an inbox that nobody else writes, and drops an
entry once the book is four versions further. A note for each alarm was the first plan. It loses one of two operators'
notes when they acknowledge at two replicas at once, and takes 2,000 writes for 2,000 alarms.

## A late acknowledgement

The list moves on while the operator types. Refusing all but the newest snapshot would fail most of those with a note. A
trail of each alarm's values would double the book. Instead an alarm keeps its last two excesses, and the least since
anything happened that would have raised it again. An acknowledgement from before that is refused. One that is a cycle
late is exact, and an older one counts as given at the least excess, which can only raise the alarm sooner.

## The deadband after an outage

A solution stores nothing of a voltage that is 0.001 pu inside its limit after an outage. Without it, an acknowledged
alarm ends at the first dip, and the noise raises it again. Drawing the solver's voltage thresholds in by 0.005 pu would
cost every bound its margin at each bus near a limit. Carrying the last outage's shift over to the new base case never
ends an alarm whose outage has stopped mattering. So just before an alarm would end, the state after its worst outage is
rebuilt. That costs nothing while alarms stand or have not been acknowledged.

## Wrong guesses

- A base violation hides the outages that make it less than 2% worse. When noise lists one of those, the excess after
  outages jumps from nothing to the whole overload, and raised an acknowledged alarm on paper. The standing excess now
  counts as one after outages too.
- In an estimate, an element that only the absent center's outages violate has no violation. Its alarm stood, as it must,
  but the first views filed it under "within its limits again". It now has `why: not_solved_since`.
- Ending alarms once for each pass made the book depend on how many solutions a pass found: an acknowledged alarm that
  cleared and came back between two reads stayed acknowledged. Each source is now concluded by itself.
- I took an element and its first snapshot for an alarm's identity. The simulator's fourth seed found a second estimate of
  one snapshot that ended after the next solution. It raised anew an alarm that had ended, and the handover lost the first
  one's acknowledgement. A past snapshot now counts once.
- I held an alarm only for an outage without a solution. A tester opened the other feeder, so that the outage blacked the
  bus out and was solved, and the alarm ended. Holding it for any outage that darkens buses would hold those of breaker
  faults for ever, so an alarm remembers how many each darkened while it was violated.
- Once an estimate was shown before the deadline, its snapshot could still be solved. An acknowledgement of the estimate's
  102% then covered the solution's 180%. It now names the study too, and otherwise counts for the snapshot's first list.

## What it costs

`faults-65k` with one replica in each center, on two cores. Its first center has 2,044 rows, or 1.6 MB.

| | Seconds |
|---|---|
| The first read after a solution, which takes it in and saves the book | 0.069, 0.073 |
| A further read | 0.005 to 0.016 |
| CPU of all 14 centers' books, for a snapshot that costs 265 | 0.82, 0.75 |

With 0.5% of noise in every load of the Texas case, one center had 110 alarms at first. All were acknowledged, and eleven
more cycles raised four: one new element, and three buses at 1.1000 pu that became `now` for the first time.

While all 14 replicas solve the next snapshot on those two cores, 45 reads took 0.035 s at the median and 0.89 s at worst,
and acknowledgements 0.11 and 3.2 s.

Later, `bench.operators_waits faults-65k list` read the largest list four times a second, during three solves in a row of all 14 centers on four cores.
Each row is one run of about 450 reads, beside other work at idle priority.

| | Median, s | The two slowest |
|---|---|---|
| Before the caution `jump` | 0.011 | 0.162, 0.162 |
| With it, and with the newest solution read before the next solve's batches | 0.012 | 0.123, 0.280 |
| With it, at the usual urgency of reads | 0.011 | 0.155, 0.299 |

We guessed that the first read of a solution waits behind the batches. The higher urgency gained nothing, so it is only in `experiments/urgent-live-list`.
One read in a run still passes 0.2 s. Its 0.07 s of work on two sevenths of a core would explain that, but we did not trace it, nor why the first row has none.

A later trace of the largest area's passes bore that out. The slow one is the first after a solution: 0.05 to 0.06 s of CPU, which took 0.15 to 0.21 s among 14 solving centers on four cores. No step
waited in a queue for over 0.006 s. In that run the slowest of 476 reads took 0.208 s. With the reader's center on one of the four cores by itself, where it also solved, the slowest of 438 took 0.164 s.
All of `src/api` had 0.14% of that first run's samples.

Unasked, only a center's first replica reads the solution, three seconds after it and between solves.

## Warnings

Flows from 90% use the thresholds that the evaluations and bounds have anyway, drawn in as for devices. A flow that stands
just under the level gets 0.4% of room, or no bound would hold in its area. The seal keeps only the highest warning of each
limit. CPU-seconds of the batches in `solve_study`, with `--warning-percent` 100 and 90 side by side on two busy cores:

| Study | Without | With |
|---|---|---|
| `stitched-62k` | 7.80 | 7.66 |
| `faults-65k`, 5,000 outages, twice | 13.03, 13.87 | 11.86, 13.56 |
| `west-10k`, 4,000 outages | 9.97 | 9.08 |
| `faults-65k`, the whole list and the whole program, three times | 106.1, 107.3, 109.0 | 104.3, 107.1, 110.9 |

The cost is lost in the noise, which is about 10%. The verdicts are the same.

## On the screen

Chromium showed the Texas RAW file, and ENTSO-E's SmallGrid and RealGrid, at 1920 by 990 and 1366 by 678 pixels. At least 17 rows fitted, or all, and no UUID was on the page.
Looking found two faults that the test of the layout had passed. At 1366 pixels a pocket read "bus 6…" beside an empty column of remarks, which now is narrow while it is empty. And the lists
of outages below scrolled sideways with long CGMES names, so they now wrap.

## The console's move to a sibling

Loading the sibling's page would lose a half-typed note, and the browser's leave to sound. It also cannot tell a healthy
sibling from one that answers 503. So the page stays and calls the sibling, which admits only its own center's consoles as
origins. The browser asks before it sends the token, so that never goes to another program on a sibling's port.
