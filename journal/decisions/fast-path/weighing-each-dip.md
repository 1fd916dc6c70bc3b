# Weighing each dip

> When may a shallow dip pass, and how does that not depend on which replica answers?

## The problem

[The cure of dips](../../bugs/hard-outages/a-nose-hides-in-a-dip.md) let two bits cross: an area dips, and an area is near a nose. One frail bus then made every dip of 0.0001 pu count, in all
areas that reach it. The fifth snapshot of `strained-62k` at seed 1 has a frailty of 19, which only 0.0016 pu could harm. It had 232 solvable hard outages, and most of their links failed for the same reason.

The second bit was also a race. An area with little reserve was near a nose unless four others held the voltage, which a replica saw only once it had reduced their equivalents.
Until then it said yes, and the owner kept the first word that it got. So a cluster of `members-120` had 419 hard outages, where the solver alone had 120.

## The decision

- Dips and frailties cross as grades from 0 to 6, each a factor of two, rounded up. A dip harms if their product passes 0.03 pu, which is a quarter of the way to the nose.
- A link weighs a dip inside an area where it lands: at the weak buses, and at the ties. The plants that pass QMAX on the way give up their excesses together, and any that would then lack reserve joins them.
- The asker says whether four firmer areas hold the voltage. An answer then depends only on its question. The four firmest never get that word, so some area always guards the island's last plants.

| That snapshot, in `solve_study` | Solvable hard outages | Exchanges of all hard ones | Their MB | Their CPU-s |
|---|--:|--:|--:|--:|
| Two bits | 232 | 3,210 | 201 | 183 |
| Grades | 75 | 637 | 39 | 42 |

No verdict changed. The first snapshot has no frail bus, and its exchanges and bytes are the same.

## Where this is stricter than the prototype

| The prototype | Why not | Here |
|---|---|---|
| An outage that leaves an area weak has the base case's frailty, times its steps squared | A plant that shielded the weak bus may have reached QMAX, which no step shows | The largest magnification times the steps, squared |
| Each plant falls by its excess over its own stiffness | Two plants on a short line make each other stiff, and both may give way | One small solve for all of them |
| A spent area bears a dip of its reserve times 0.08 pu | Across a stiff tie, a far smaller one uses the reserve up | Every dip counts, if no others hold the voltage |

These three were argued, and no network has shown the need. Together they cost nothing: the prototype took 44 CPU-s for that snapshot.

## What newly crosses

| Field | It tells | A peer knew |
|---|---|---|
| `frailty`, and the grade of `weak` | To a factor of two, what dip at the ties the area's weakest bus would bear. Nothing unless that is under 0.004 pu | That it is under 0.004 pu |
| `dip`, `recovery`, and the grade of `dips` | To a factor of two, how far the ties dip | That they do. It can find the depth by asking at other shares |
| `others_hold_voltage` | Nothing | The equivalents |

A link's dip is now one at the ties, so a dip that stays inside an area no longer crosses. A spent area and a very frail one give the same grade. No grade says where, and a sound area tells no margin at all.

**Audit.** No fault in the kept cases, 6,000 dips beside feeders at their noses, and 2,600 fresh random networks, of which 300 were padded.

**Tests.** `Dips.*`, `Grades.*`, and `test_a_cluster_has_the_hard_outages_of_the_solver_alone`.
