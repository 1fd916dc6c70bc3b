# The fast path's guards at any size

> How can a large area have the guards of a small one, without handing on a thousand outages?

Bug `guards-stop-at-32-plants`.

## The problem

An area of over 32 plants skipped every guard in `may_have_left_curve`, and one of over 100 buses skipped another. With 33 more plants that make no power, feeders 31562 and 111006 were
`connected` past a turn, and 914002354 lay 9.4e-4 pu from its curve's end. Tidewater's areas have 250 to 1,450 plants each.

The guards asked whether *the area* has a resistive line or a series capacitor. With only the caps lifted, they would hand on these outages of a first snapshot, at 0.3 CPU-s each:

| Guard | `stitched-62k` | `strained-62k` | Now |
|---|--:|--:|---|
| A plant switches, and the steps are weak | 2 | 10 | Holds at any size |
| A setpoint moves, and a plant switches | 0 | 0 | Holds at any size |
| A plant switches in an area with a resistive line | 1,014 | 299 | One test of *K* against *E* |
| A plant crosses its range, with such a line or a capacitor | 469 | 660 | The same |
| A plant switches and a voltage moves by 0.05 pu, with a capacitor | 54 | 159 | The same |
| A plant switches within two lines of a capacitor and a tie | 211 | 1 | The same, with the X-nodes held |

## What is near

The test of the limits takes *K*, the plants' d*Q*/d*V*, at the base voltages. Inductive lines add a sum of squares to it at any voltages. Only capacitors and resistive lines can
cancel that, and by no more than *E*, the sum of |*y*| |*d*|² over them for the steps *d* that the plants cause. So an outage is handed on unless *K* − doubt × *E* is positive definite, in the network after the outage.
A distant line counts by as much as the plants feel it, and is never cut off.

Each response of the linear model now ends with its steps across those lines, in at most 128 floats. Beyond 32 lines of a kind, distant ones share a place with random signs, so *E* is then an estimate.
The test takes no solve of its own, and its algebra depends only on the plants that switch.

| The largest *E* / *K* | Resistive lines | Capacitors |
|---|--:|--:|
| Feeders 4747, 8427, 31562 and 111006, which are wrong without a guard | Over 3 | |
| `stitched-62k`, of 2,984 outages that switch a plant in such an area | Under 0.001 | 21 over 0.3, 13 over 1, none over 3 |
| `strained-62k`, of 2,683 | Under 0.1 | 17 over 0.3, 2 over 1, none over 3 |

The doubt is 10 for resistive lines. For capacitors it is a third, and 20 more for each pu by which the plant's voltage has moved.

| Option | Result |
|---|---|
| Count lines from the plant | The area of 10,000 buses has 305 plants within two lines of a negative reactance |
| Only each plant's own share | Not built. Two plants on a stiff link hide their common path |
| The old three conditions, with a doubt of 2 for capacitors | Seven more hard outages in `stitched-62k`, and seven more at the border |
| 50 for each pu of a move | Three more |
| **A third, and 20** | None |

**A wrong guess.** I expected 914002354 to show a large *E*. It has 0.01, since the neighbour's plant across the capacitor is at a limit, and nothing flows there. With the X-nodes held, as that plant would hold them, the test fails as it should.
That second test leaves out the lost lines, and is made only if a switching plant is within two lines of a capacitor and a tie.

## Plants that come near a limit

A small area counted every plant that moved by a quarter of its room among those that switch. A large one counted only those near a capacitor.

| Any other plant counts if it moves by | Hard but solvable: `stitched-62k`, `strained-62k` | Batches |
|---|--:|--:|
| Never | 10, 28 | |
| A quarter of its room | 13, 48 | +20%, +50% |
| That, and enough to shift a voltage by 0.0025 pu | 13, 48 | +7%, +9% |
| Half, and the same | 0 and 9 more | +5%, +7% |
| **Three quarters, and the same** | 0 and 1 more | +5%, +6% |

So this guard is now weaker than it was in small areas, and stronger in large ones. Away from capacitors, a cold first step already shows the tangent, and the corners are traced.
With no such plant counted and no guard above, the kept cases had one fault, 8,000 feeders two that a guard prevents, and 4,000 small networks none. Each is covered by one of the guards above.

## The bounds

A small area with a capacitor used no later bound, and with a group no linear bound either, since a proof tells of no plant near a switch. Now the linear bound proves that every plant stays within the same
move, and the later bound tells of those that do not. That cost nothing measurable, and 0.2% of the bytes.

With the later bound on, four of its tests failed, by up to five times the pending flow. I blamed the capacitors, and kept no anchor whose plants feel one. That cured one test, and stays. The others' error was the evaluation's own:
the base factors let a plant take up a residual that leaves through the ties once it has switched. It shows only at a weak X-node. The mismatch of such a case now counts as a pending flow.

## Trial reads

An owner of up to 100 buses tried the read of every outage, and so did an area of up to 1,500 with no tie. Without both, the kept cases of reads, 1,500 small networks and 1,500 feeders read back right.
So does the network of [the weak area](../../bugs/results/outage-of-a-weak-area-cannot-be-read.md), whose noise seems to have gone.
An owner of any size now tries an outage whose lost lines have a way round that is a fifth capacitors. An area with no tie tries the weak ones. No known case needs either rule.

| Least share of capacitors | Batches of `stitched-62k`, `strained-62k` |
|---|--:|
| 0.005 | +16%, +25% |
| 0.02 | +10%, +12% |
| **0.2** | See below |

## The owner's word for the lower branch

With over 100 ties, a root that the owner's blends alone took for lower was turned down without the whole test. Kept case 582945 had five outages `undetermined` among 101 idle ties.
The owner's word now only ever passes a root. Each of the three `undetermined` outages of `strained-62k` takes one more exchange, and 1.6 CPU-s for 0.75.

## Sizes that only set budgets

These remain, and were read: spare threads, kept factors, a hard outage's trial read that stores the state whole in place of least squares, over 64 lost elements or 48 switches past a fold (handed on),
over 2,048 plants in a link (not `connected`), and the short move of a large area, whose state a link still tests. The four deepest corners of a curve are judged, in an area of any size.

## What it all costs

First snapshots, in `solve_study`, each run once beside 0.8.0 on busy cores. The new figures include [the cures of the links](../../bugs/hard-outages/connected-state-is-not-the-curves-end.md), and the searches' changes of the same day.

| 0.8.0, and now | Batches, CPU-s | Hard outages | Their CPU-s | Their exchanges | `undetermined` |
|---|--:|--:|--:|--:|--:|
| `stitched-62k` | 10.6, 11.9 | 12, 14 | 4.8, 5.4 | 58, 66 | 0, 0 |
| `strained-62k` | 12.7, 14.1 | 67, 73 | 32, 39 | 210, 248 | 3, 3 |
| A sixteenth of `faults-65k` | 9.2, 10.3 | 37, 41 | 17, 18 | 118, 132 | 0, 0 |
| All of it, before the two savings below | 145, 203 | 420, 461 | 217, 233 | 1,339, 1,484 | 4, 4 |

No verdict of `faults-65k` changed. A third of its batches' rise was a scan for the steps of live buses, in every iteration of every islanding fault. Now only a case that may end takes it.
About as much was trial reads for owners whose switching plants feel a capacitor, which I dropped.

**Tests.** `FastPath.HandsOn*InAnAreaOfAnySize`, `FastPath.MindsOnlyTheResistiveLinesThatItsSwitchingPlantsFeel`, `AmongManyPlants.TheFastPathPassesNoSuchNose` and `AmongManyTies.OnlyTheWholeTestTurnsARootDown`.
