# A spared area's plant touched its limit

Bug `connected-past-a-turn-among-many-ties`, which is cured.

**Problem.** In the padded kept case 823756, `generator-13` was `connected` in 13 exchanges, though its curve turns at 0.353. Without the padded ties it was right, and those alone were enough to make it wrong.

**Cause.** Over 100 ties turn on the [sparing of distant areas](../../decisions/hard-outages/sparing-distant-areas.md). I logged each link with its plants.
The plant at bus 9 has 0.015 pu left to QMIN. Links of no impedance take it across a border to bus 12, and a series capacitor across another to the owner's plant at bus 15. So the two are opposed.

| Link | The tangent takes that plant past QMIN by | Its area | Outcome |
|---|--:|---|---|
| 0 to 1 | 0.028 pu | Asked | Fails the test of the limits |
| 0 to 0.916 | 0.024 pu | Asked | Fails |
| 0 to 0.837 | 0.021 pu | Asked | Fails |
| 0 to 0.719 | About 0.016 pu | Spared | Passes |

Halving shortened the tangents until they drew under 0.05 pu more than the straight way. The area was then taken to switch no plant, and nobody checked that.
A plant that touches a limit can turn the curve only near a nose, or among opposed plants. Sparing had a rule for the first, and none for the second.

**Cure.** Nobody is spared a point or a link in an island that may have opposed plants. The owner tests its own area as the outage leaves it. Any other says in its equivalent that it is frail,
and nobody is spared until each such area has answered which kind it is. The outage is now solved and not `connected`, in 127 exchanges, as it is without the ties.

| Option | Why not |
|---|---|
| A smaller draw than 0.05 pu | A plant can have less reserve than any bound |
| Areas tell their least reserve | Among thousands of plants it is always near zero, and it would be new knowledge |
| Asking only the areas that have opposed plants | This plant's area has none of its own |
| Asking their neighbours too | Stiff links can cross a second border |
| Asking about links alone | At a spared point, an area stands where its plant has another reserve |
| A flag of its own in the equivalent | Plainer, but the protocol was frozen |

I reasoned about those, and built none.

**Cost.** An area with a negative reactance factors once more in each snapshot, and an owner once more in each hard outage. No area has opposed plants in `strained-62k`, `stitched-62k`, `areas-70k`,
`europe-13k`, `members-120` or `west-10k`. An island with one such place, which may be just a capacitor as a tie, loses all sparing, and its hard outages send up to four times the bytes.

**Checked.** Three snapshots of `strained-62k` keep every verdict, and each phase its exchanges and bytes. Side by side on a crowded machine they took 41.2, 41.8 and 45.1 CPU-s before, and 41.6, 46.8 and 44.8 after.
The first seeds of the audit's `RUN` 8 had no fault in 68,602 cases. The three sorts that are padded with idle equipment have the same verdicts as before the cure.

| Sort | Networks | Cases |
|---|--:|--:|
| Small, narrow ranges and feeders | 300 each | 29,884 |
| Named | 100 | 16,454 |
| The first three, padded | 200, 150 and 100 | 17,247 |
| 33 plants, 201 plants, 40 members and grafts | 200, 15, 20 and 10 | 5,017 |

**Left.** A span shows the other areas only its two ends, and allows a draw of 0.05 pu between them. I know no case in which that hides a turn.
