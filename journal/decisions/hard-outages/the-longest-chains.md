# The longest chains

> Between distant centers a snapshot waits for its longest hard outage. Why did some take 100 to 325 exchanges, where most take three?

## The problem

On real machines 40 ms apart, one snapshot of `strained-62k` took 11.6 s where the others took 4, with 95% of the cores idle. `areas-70k` ran into its deadline of 60 s.
`solve_study --drift` did not show it. The benchmark's own drift did, once its files were written into a study: `corridor-82034` took 118 exchanges.
Three fresh strained studies (seeds 881001 to 881003) had chains of up to 139. I logged each question, link and step of the longest.

| Cause | Seen in | Exchanges |
|---|---|--:|
| The nose lies in a neighbour. The owner sees a flat turn, and so makes every search | `corridor-82034`, four outages of 881001 | 20 to 64 |
| There, waypoints past the nose are corrected back and forth, and the good ones wait for them | The same | 3 to 8 for each plan |
| A link fails for its rough end, which no halving mends. That morning's [cure](../../bugs/hard-outages/rough-states-break-the-curve.md) then began again from the start | The same | 30 to 45 |
| Lockstep stops at every limit of thousands of plants, each for two exchanges | `stuck-breaker-65637` | 290 |
| A spared area was told to switch where it did not stand, and answered from a state that was 200 pu off | The same | No end |
| A plant beside a stiff tie leaps from limit to limit. Once it stopped at its setpoint, the step back was taken for another leap, and was bisected | A tenth of the hard outages of `areas-70k` | 5 to 15 |
| The chain's end lay just too near the turn. It was dropped with its span, and lockstep went the whole way again | Two outages of 881003 | 35 to 65 |

## What each change gained

The changes were built in three groups, since a build took up to nine minutes. So within a group, a gain is read from the traces and was not measured alone.

| Group | Change | In the traces |
|---|---|---|
| 1 | At the review of a turn, an area says whether its voltages fall steeply. Its nose is then as plain as the owner's | `corridor-82034` has no search where it had 40 exchanges of them, and `busbar-95793` none for 64 |
| 1 | A point is given up when a neighbour meets its own nose a second time, and later waypoints are not awaited | A plan past the nose takes 3 to 5 exchanges for 6 to 12 |
| 1 | A failed link's rough end is corrected beside the halving | `corridor-82034` takes 2 exchanges there for 36 |
| 1 | A step in lockstep passes the limits that move no voltage by a tenth of its length | The turn of `stuck-breaker-65637` is found in 18 exchanges, where 287 did not reach it |
| 1 | A firm area that moves straight, and has no plant switched, is not asked about a link | Twenty outages of a synthetic network take 51 exchanges for 63 |
| 2 | A spared area follows its own curve in place of a switch, and a stop at a setpoint is no leap | `stuck-breaker-65637` is a collapse, and was `undetermined` |
| 2 | The chain starts over only when a second plan breaks, and a halving that ends past a turn ends the link | `generator-4016` takes 43 for 77 |
| 3 | A link may miss by half of the furthest move in any area, not just the owner's. One that misses by 1.8 times that is cut in four at once | `generator-4016` takes 28 for 43, and `branch-41762` 50 for 62 |
| 3 | An end near the turn is kept, or planned again | `busbar-71278` takes 71 for 139, and `double-79709` under 12 for 36 |
| 3 | Steps along the curve and predictions renew only the rows that have moved | Whole factorisations fall from 18% of the profile of 881002 to about 10% |
| 3 | Each state's weak buses are found once, and the base case's once in a snapshot | From 14.5% of that profile to about 8% |
| 3 | A large island spares distant areas even if it has under 100 ties | Not seen alone |

## Together

Hard outages only, in `solve_study` on one thread. The machine was shared, so CPU times vary by a tenth or more. Exchanges and bytes are exact.

| Outages | Exchanges | The longest | MB | CPU-s |
|---|--:|--:|--:|--:|
| The 90 of the slow snapshot of `strained-62k` | 524 to 446 | 118 to 35 | 18.0 to 12.2 | 29.5 to 21 |
| The 74 of a snapshot of 881001 | 684 to 417 | 116 to 50 | 25.0 to 14.7 | 30.6 to 17.1 |
| The 29 dearest of the first 6,000 of `areas-70k`, groups 1 and 2 | 663 to 313 | 300 to 36 | 80.6 to 36.6 | 44.9 to 27.8 |
| 44 of 881003, group 3 alone | 382 to 281 | 139 to 71 | | 15.6 to 13.5 |
| Those of `europe-13k` | 82, unchanged | 29 | | |

The count of those over 12 exchanges did not fall: 2 for 1 in `strained-62k`, and 7 of 74 in 881001 as before.

A hard outage's floor is about 28 ms: 8 for plans and links, 7 for its start, branch test and last state, 5 for the trial, and 8 for the other areas.
It takes about 200 ms in `strained-62k`, and 230 to 450 in the fresh studies.

## What failed, and wrong guesses

- **That the persistent breach in `stuck-breaker-65637` was a resonance.** It was 1e-5 pu, at a plant that sits at its limit and its setpoint at once. What never mended it was the spared areas' answer to the switch.
- **Tie flows as coordinates of the curve,** so that the owner sees a neighbour's nose coming. Not built. In the traces the flows showed a sixth of what the neighbour's buses did, since what collapses is a remote feeder with little power.
- **Caching the plants' responses at the base state.** Counted at 3% of the profile, and not built.
- **That the boundary converges slowly among many ties.** It gains a factor of 20 to 100 in each exchange. A felt outage needs four to reach the tolerance, and that is its floor.

## What remains

- A nose in a neighbour still takes 14 to 50 exchanges: three rounds of sections, lockstep at two exchanges a step since that area cuts each short, and a flat start with all areas.
  The flat start could run beside the curve. The cure at the root is to let the area that gives way conduct.
- A turn at a limit with a flat tangent takes 7 to 11 exchanges of searches, and a true switchback 64.
- Links wait for all waypoints. Testing them while the root is still being corrected would save one exchange in seven in `areas-70k`.
- `lockstep-at-noses-fills-the-cycle` is untouched: `case300` has few plants, so its lockstep must stop at every limit.
- The CPU's profile is flat. In the slow snapshot of `strained-62k`, links are 30%, plans 15%, the other areas' points 17%, and no kernel is over 14%.
