# Where a refusal points

> How does a center find its one mistyped reading, with nothing crossing?

## The problem

One load typed in kilowatts stopped all 14 centers with `diverged`, and named nobody. The center at fault could not tell
either: it got the same answer as the rest. Its buses may not cross to other centers, and any of its replicas must be
able to name them, also one that took no part or has since lost its disk.

## Who finds the buses

| Option | Verdict |
|---|---|
| The replica that answered the solver keeps the buses that ran away | It is lost with that replica, unless a refusal gets a seal of its own. And it names the symptom: a wrong tap sinks buses some way off. |
| The combiner asks the suspect for its buses | They would cross. |
| **Each replica compares the refused submission with the last published one, when it is asked** | It needs nothing new on disk, and names the reading itself. It is blind to a mistake that was already in the last published snapshot or, before the first, in the model, and to a changed impedance. |

The refusal's record names every area's model and submission by the salted digests that the announcements had carried
anyway, and the last published ID. Looking those up in the center's own store instead would have made the answer depend
on how far a replica had caught up, and on what had been published since.

## One scale for loads, setpoints and taps

Megawatts rank a harmless 200 MW at a power station above 20 MW on a 1 MVA feeder, and cannot rank a tap at all. Ratios
put first every small load that rose from nearly nothing. The mismatch at the last solution's voltages is ruled by
ordinary tap and setpoint steps next to short branches. None of those three was built.

So each change is turned into roughly the voltage or angle that it moves. For a ratio that is its logarithm. For a power
it is the power times the impedance of the shortest path to a running unit or a closed tie. The true Thevenin impedance
needs a factorisation, and would differ by the small factor that parallel paths give, while a mistake that leaves no
solution stands out by ten or more.

## What it found

On `west-10k`, cut by its own areas and run on real processes, 80 snapshots each had one mistake beside the ordinary
movement from snapshot 1 to 2.

| Mistake | Rejected at submission | Published | Refused | Only that center suspected | That reading named, and no other |
|---|--:|--:|--:|--:|--:|
| A load, times 100 or 1,000 | 0 | 1 | 19 | 19 | 19 |
| A unit's output, likewise | 0 | 2 | 18 | 18 | 18 |
| A tap, times 0.1 or 10 | 11 | 6 | 3 | 3 | 3 |
| A setpoint of 0.1, 0.5 or 10.2 | 14 | 6 | 0 | | |

At first every area that met a nose of its own was a suspect. That also named neighbours that were only dragged down:
once here, and in the test on real processes. Of those areas, the ones whose ties the snapshot moves most are now named.

No mistyped setpoint got as far as a refusal, so those are
ranked only in `tests/grid/departures_test.cpp`.

## Whose a late snapshot is

Each replica's testimony has the stage that its center had reached, so no message is added. For the outages it names the
owners that had not finished, though a slow answerer delays every owner. Naming the centers that were being waited for
at the deadline would, with everyone busy, name whoever happened to have a question open. That is accepted only for the
base case, which has no owner.
