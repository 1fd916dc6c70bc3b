# Getting out of cycles of reactive limits

> How is a cycle seen and left when no one sees all plants?

**Partly superseded** by [One continuation in place of the ladder](../hard-outages/one-continuation-for-the-ladder.md).
The ladder that it adds to is gone.

Switching every bus that breaks the limit rules can go round in a circle. A central solver sees that at once. Here no
one sees all the modes. The measure is the audit of seeded random networks of 4 to 40 buses, cut 1 to 7 ways, with every
single outage and some busbar faults. They are unkind on purpose: one branch in 25 is a series capacitor and one in 25
has almost no impedance. A fault is any disagreement with the rules or with the central solver.

| Step | Networks | Solved by both | Faults |
|---|---|---|---|
| Each area avoids sets of modes that it has had before | 2,000 | 90,052 | 61 |
| The same, with a working flat start, and the other limit as an area's last resort | 2,000 | 101,684 | 59 |
| Areas label their sets, and the conductor sees cycles of the whole network | 2,000 | 102,741 | 27 |
| Dear rungs after any cycle; releasing all other buses as a second resort | 3,000 | 154,085 | 25 |
| Dear rungs also when the ramp cannot start; plain rungs before the long search | 3,000 | 154,017 | 13 |

**An area cannot judge a cycle alone.** That was my first design, and it was wrong: an area rightly returns to earlier
modes when its neighbours have moved. Forbidding that pushed it to ever stranger sets. Labels fixed it, and tell the
conductor only which rounds were alike.

**The other limit.** Without that resort, 15 base cases of 3,000 were faults against 2, and a tenth fewer outages were
reached. With it, some cases past a collapse "solved" on the lower branch, and it could end at voltages far above any
setpoint. Those obey every rule, so they are discarded by their voltages.

**Caution should not outlast the cycle.** At first, one repeat made every later round cautious. Making it depend on
how often these very modes have come up removed one of 10 faults in 2,500 networks and is simpler, though it solves
0.3% fewer cases in all. This and the other rules were chosen on seeds below 3,000.

**What was left then.** Seeds 3,000 to 5,999, which nothing was tuned on, gave 9 faults among 159,500 cases: four solved only
centrally, three where the central solver's voltages are more than 0.6 pu higher somewhere, and two that differ by 1.1e-4
pu. They are traced below.
The last miss that I traced had two pairs of plants, each coupled by a series capacitor, where the
central solver reached a legal state by luck. It also goes the other way: several hundred cases are solved only here.
Another kind is a read, not a solve: an area near resonance at fixed X-nodes rebuilt a tie's flow up to 1e-3 pu out.

**A setpoint must be held exactly.** A bus 1e-9 pu off its setpoint is well within tolerance, but a read puts it on the
setpoint, and across a tie of no impedance that moved 7.7e-3 pu. The error now counts as the flow it could drive.

## Tracing the rest

Seeds 0 to 11,999 had 70 faults. With those cured, each further 12,000 fresh seeds showed new ones: 17, then 10.

| Kind | Cause | Cure |
|---|---|---|
| A root at 0.4 pu with the only plant at QMAX | The released start ran only if nothing had been found | It also runs after a doubtful solution, and holding no voltage is doubtful |
| False `shortfall` | A frozen area's word on its headroom was from the base slack, of the other sign | It is asked again first. My first fix missed areas that were thawed but not yet asked |
| False nose | The collapse was in a frozen area near resonance, or followed a switch | The dear rungs run; a released try |
| False `diverged` | The flat ramp crept on at its least rise after one early failure, until the budget was gone | Rises grow again once the failed height is passed |
| False `diverged` | Tangled limits | A search |
| The central solver's root is at 0.16, 1.7 or 4 to 5 pu | The oracle took any root | Outside 0.25 to 1.5 pu a root can only confirm ours. Discarding it outright lost a real comparison: case9241pegase reaches 2.0 pu without branch 17 |

**Depth first was the wrong search.** On seed 6081 it went down one branch until its budget was gone. Going on from the
state in which the fewest areas break the rules solved it. The order of the moves then traded one seed for another,
three times, which showed that the budget was the limit. Skipping states that hold no voltage, with 250 exchanges for
150, solved all of those.

**Preferring a solution that is not doubtful to a higher one** looked safe, and gave 16 faults in 3,000 networks.

**The search does not scale.** I tuned it on small networks and the undrifted snapshots of `stitched-62k`, where it never
ran. In one drifted snapshot a diverging outage counted as tangled, and took 613 exchanges and 278 MB. It now runs only
with at most 100 X-nodes, and that outage takes 76.

**Fresh seeds still fail.** Seeds 36,000 to 47,999 gave 5 faults, of which one was cured: the owner could not see which
of two roots was higher, since the island lay inside another area. Seeds 48,000 to 59,999 then gave 8.

The rules for when the dear rungs run were later replaced: see [what must be tried](../hard-outages/before-giving-up.md).
