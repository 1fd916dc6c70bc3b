# A ladder in the lanes

> How do solvable faults that a guard doubts stay on the fast path, and what do the guards cost?

## The problem

In a warm snapshot of `faults-65k`, all batches took 70 CPU-s in `solve_study`. The 459 faults that they handed on took 117 more, and 71 of those went to 330 faults that are solvable.
A quarter of the batches' time was two guards.

## Cheap guards

The machine was busy, so each share is from one profile, and the whole is measured against the sweeps and forward solves, which did not change.

| Change | Share of the batches before | After |
|---|--:|--:|
| The test for twists scans only lines with no calm end, and only in a lane that has moved far | 7.5% | Under 0.4% |
| One pass bounds all corners of a curve, and the few runs of plants that are left get a small product. An owner traces only the solve that closes an outage | 16.4% | 4.1% |
| **The batches over those kernels** | **6.70** | **4.98** |

A calm bus may now move against its neighbour by 0.09 and not 0.1, so that no twist can hide between two. The prototype reused a trace while no tie flow had changed by 0.01 pu. Waiting for the last solve needs no such guess,
since an owner keeps the voltages of far-reaching outages anyway. Ceilings for each run of a response, which the prototype also had, were not built: what they could save is now under 1%.

## The faults that stay

| Why it was handed on | Solvable before | After | By |
|---|--:|--:|---|
| Two modes reversed | 117 | 1 | The rule for negative reactances |
| Plants switch near a nose | 76 | 1 | A ladder |
| A twisted resistive line | 47 | 0 | A ladder |
| A voltage moves far | 16 | 0 | A ladder |
| Too weak, exhausted or stalled | 39 | 40 | |
| A dip at the ties, contrary lines, several states | 32 | 52 | Some now get that far |

**Negative reactances.** A winding that outweighs the others at its star reverses one mode of the angles and one of the magnitudes, and to lose it turns both back. A fault is excused if its reversed modes are twice those of the angles,
and it loses that many such lines, each at a bus that holds no voltage. The prototype asked only that the area has some capacitor.

**The ladder** solves the outage at sixteen shares, with the stand-ins of the general path, for units too. A rung needs only 1e-4 pu and no double precision, so a ladder takes 7.5 iterations.

| Option | Result |
|---|---|
| No second difference over 0.005 pu | 25 of about 140 fail, all at a corner where a plant switches |
| The prototype's 0.01 pu | Not tried. A link must see a turn of that width |
| **0.005 pu, and another ladder over each stretch that bends, up to four** | 1 fails. A corner's bend shrinks with the spacing, and a jump's does not |
| A ladder also settles the guard of contrary lines | **Wrong.** In network 914002354 two legal states lie 9.4e-4 pu apart, and its test failed. That guard still hands on |

**A wrong guess.** I expected the random audits to find that fault. They passed, and only the kept test knew. A ladder tells states apart that are 0.005 pu apart, and no nearer ones.

No ladder is climbed where an outage darkens an X-node, moves a device or a setpoint, or changes a group, since the owner's stand-ins are then not the whole curve.

**Audit.** No fault in the kept cases, and in 8,000 fresh random networks. Weak feeders climb about two ladders each.

**Tests.** `Ladder.*`, `NegativeReactance.*`, and the `FastPath.HandsOn*` that were there.
