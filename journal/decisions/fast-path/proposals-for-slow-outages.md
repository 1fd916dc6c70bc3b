# Proposals for slow outages

> Why did hundreds of solvable outages leave the lanes, with a gap that never shrank?

## The problem

In one of twenty studies drawn from public cases, 221 solvable outages left the lanes as too slow. The general path spent
71 CPU-s and 256 MB on them, where the lanes spent 7 and 34 on all 3,000. Three more of the twenty had 36 to 96.

Their gaps did not shrink at all: 0.21, 0.21, 0.10, 0.011, 0.047 pu, always in the reactive power of one X-node. Beside that
tie a neighbour's plant is at a limit in the base case, and holds its voltage after the outage. Held at the X-node, it does
that only within a thousandth of a pu. So the neighbour's correction is a step, the owner jumps from one side to the
other, and Anderson's mixing is a bisection at one bit for each exchange.

## Options

| Option | Result |
|---|---|
| Never give up before the twelfth exchange | 193 still leave |
| Ask about many points along the step at once | Not built. Most of these outages have two or three such plants |
| The area sends the plant's limits and sensitivity | Not built. That is its model |
| Updates of the Jacobian, as on the general path | Not built. On both sides of the step the Jacobian is the base case's |
| **The area also solves itself against the others' equivalents, and proposes its correction there** | Kept |

The last is an optimised Schwarz iteration: the area's boundary gives way as the true one does. Every area has those
equivalents already, as an owner, and the lanes already solve against them. All that is new on the wire is the correction
that the owner assumed, and the one proposed. The closing test is unchanged.

| Second snapshot | Leave after an exchange, before | After | Exchanges of all batches, before | After | MB, before | After |
|---|--:|--:|--:|--:|--:|--:|
| That study | 247 | 45 | 374 | 308 | 36 | 33 |
| Another drawn one | 38 | 20 | 231 | 192 | 19 | 19 |
| A third | 121 | 85 | 415 | 356 | 87 | 90 |
| `west-10k` | 12 | 4 | 259 | 238 | 25 | 27 |
| `stitched-62k` | 0 | 0 | 120 | 121 | 14 | 14 |

Those that leave include collapses in another area. In the first study's first snapshot, the solvable outages on the
general path fell from 221 to 40. The price is a second solve in the areas that are asked: 30 to 40% of their answers' time
in the first study, a quarter in `west-10k`, and about 2% of the evaluations in `stitched-62k`.

## What was tried on the way

| Idea | Result |
|---|---|
| Ask after any first gap above 0.02 pu | From a cold start that is mostly curvature: `stitched-62k` had five times as many proposals, which cost what they saved. Now only if the start came from memory |
| Propose however small the gap | 176 left `west-10k`, in place of 4. A proposal is no better than its solve's tolerance, so the gap stood at 1e-5 pu |
| Propose only above 1e-4 pu, or end all proposals there | Half as many again leave, or none fewer |
| Ask only areas with a fifth of the gap | 136 leave the first study, against 85 with a twentieth. It is now a fiftieth |
| Propose only if a plant has switched | A few more leave. On the base case's side of the step, none has |
| Restart the mixing after a good step | 8 to 10 more leave |
| Solve proposals as closely as a loose outage | Twice the work for no fewer. One more iteration than the tolerance needs does as well |
| Keep the plants' responses from one question to the next | No gain in time |

I first chose the areas by the size of their corrections. That misses the very case above, whose second answer is zero.

## What is left

- The equivalents know nothing of the outage. If it takes away the neighbour's main path, a proposal gains only a factor
  of two to five.
- With a plant a few hundred times stiffer than its surroundings, the rounding of the X-nodes leaves a gap that is too large
  for a slow outage's tolerance. It then takes the general path, as before.

## A replica that proposes nothing

At first only a replica with a batch of its own built its surroundings, and the others silently proposed nothing. One
process cannot show that, since it asks one replica. With three, `west-10k` had 111 hard outages, against 20 with no
proposals at all: the mixing was given two different iterations in turn. A question that asks for a proposal now waits for
the surroundings, and a center with no outages builds them too.
