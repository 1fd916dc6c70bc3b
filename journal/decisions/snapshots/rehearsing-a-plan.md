# Rehearsing a plan

> How does a plan for a deep voltage pocket need one study of the whole network, and not five?

## The problem

[A plan by trials](a-plan-by-trials.md) took 5.9 s for one voltage of `faults-65k`, against a target of 3 s. A log of each exchange and each computation, for 43 violations, showed why.
A trial is a study: 10 to 16 round trips and about 2 CPU-s in all, whatever it tries. Eleven plans took two to six of them, because the linear forecast was wrong in ways that the
asker could have seen at home. Its plants reached their limits, or a large redispatch bent its flows.

## Options

| Option | Verdict |
|---|---|
| Stop sooner once forecasts prove poor. Not built | By the log, the worst plan would end after two trials, with a tenth less relief. That is speed from a worse answer |
| Several sizes of a plan at once. Not built | Each proposal needs the state after the last. It would also take several of a replica's places |
| Start the first study from the published base case. Not built | It saves four round trips once, and no trial |
| **Solve the own area truly, against the others' tangents** | No message, and nothing more crosses |

A rehearsal edits a copy of the area's network: schedules with their part in the slack, setpoints and shunts. Newton's method then runs with the plants free to switch. Of the others it keeps only what
they take at each X-node, and the boundary's factors stay until the steps shrink too slowly. The same search runs on up to six rehearsals, and only its best moves are tried.
The answer is still a trial. What cannot be rehearsed is tried as before.

## What each change gave

"Large" is those 43, on a twentieth of the list, with no delay and 14 replicas on four busy cores. "Random" is 2,312 reliefs of `tests/solver/relief_test.cpp`, with `TIELINE_RELIEF_SEEDS=150`.

| Change | Gain |
|---|---|
| Rehearsals, and the thin margins below | Large: 61 trials became 42, and no plan has a second. The slowest went from 5.75 to 1.74 s, and the new slowest took 3.66 s. The same ones are cured, and no value moved by over 0.002 pu or 0.1 MVA. Random: 148 plans with several trials became 31, and 797 cured became 800 |
| Switch plants also when the steps are slow, and not only when they are short | The one large rehearsal that failed after 40 steps and 0.27 s ends after 17 and 0.05 s |
| End when the trial bears out the rehearsals' end, without a further program | 3.66 to 3.01 s and 3.14 to 2.36 s, for the two slowest. With the change above, Random has 29 with several trials, and 798 cured |
| Add a round's rows and columns to Clp at once | Its copies were about 4% of all centers' CPU in six slow reliefs, and all at the asker. Not timed alone |
| One rehearsal to a computation | None. A snapshot that comes meanwhile waits for one, and not for six |

A rehearsal of both states takes 0.03 to 0.11 s. The estimate had been 0.2 s. The linear programs of the largest plans, at 0.3 to 0.5 s, are now the slow part.

**A wrong guess:** the first test found 15 of 49 rehearsals far from their trials, and I suspected the neighbours' bends. Most were the test's own fault: it compared dark buses, which keep the
base case's voltages. Now 85 of 99 are within a twentieth of the way. In those that I read of the rest, a neighbour's plant switches, or the own plants switch in a circle.

## A margin that cost the cure

The outside check first failed on RTS-GMLC at its balance. The gaps were 14.826 and 38.899 MVAr at buses 113 and 316, exactly what Tieline reports for the DC line's terminals there. The check knows no DC line.

Without that line it found a real fault. A plan stopped at 151.3 MVA against 144.6, and named bus 217 as the obstacle, though a redispatch cured it with that bus at 1.04986 pu of 1.05.
A limit that is nearer than its margin gave up only half of its room. Margins only save trials, which rehearsals now do better. So if the program's prices say that they
may be all that prevents a cure, it is solved again with an eighth of them. Of 36 random scenes with such a limit, 33 are cured, and 29 without this.

## Speed

`bench.overload.reliefs --reliefs 16 --seed 2`, at 40 ms, on three busy cores. Each pair is the median and the slowest, in seconds. The targets are 1 and 3.

| | Factors | A plan |
|---|---|---|
| Before, `--cores 2`, a twentieth of the list | 0.68, 1.16 | 1.16, 5.87 |
| Now | 0.66, 1.06 | 1.10, 1.61 |
| Now, the whole list, `--reliefs 12` | 0.67, 1.05 | 1.09, 2.38 |
| Now, `--cores 0.215`, a twentieth of the list | 1.30, 1.83 | 2.55, 4.53 |

**The rig flatters a relief.** It slows the clock 9.3 times to make 28 cores of three, so one thread that works alone seems 9.3 times as fast. Much of a relief is such work, at the
largest area or at the asker. The last row has the real clock, with all 14 centers on those three cores. Real centers with two cores each lie between the two, so **factors in 1 s are not shown**.
They take 10 to 16 round trips, and 0.3 to 0.9 s in a row of the main job's own steps at the largest area. The published base case would save four of those round trips and about 0.25 s.

## Snapshots beside reliefs

They had been 0.15 s slower beside three reliefs, and computations that had begun were suspected. A log of every background computation during four such snapshots does not bear that out.
Those ran for 0.04 s at most, in all 42 replicas together, and studies sent nothing from the submission to the decision. The four took 1.02 to 1.07 s, against 0.94 to 1.07 s alone.
The benchmark's six pairs then differed by -0.05 to 0.14 s, and by 0.04 s in the mean, while snapshots alone ranged from 1.00 to 1.27 s. Nothing was changed for it, and the earlier figure is unexplained.
