# Relaxing the limits

> What closed the false `no_solution` of tangled limits, and how is a lower branch recognised?

**Superseded** by [One continuation in place of the ladder](one-continuation-for-the-ladder.md).
The relaxation later [came back](../base-case/relaxing-a-base-case.md).

[Two passes](before-giving-up.md) had cured traced seeds one by one, and the rate of false `no_solution` on fresh random
networks had not fallen. This pass looked for a design that closes the kind. The earlier ladder is commit 255b164, and
all figures are from `solve_study`.

## Three options

| Option | What came of it |
|---|---|
| More exchanges | Three times every budget cured 9 of the 11 known false verdicts, and 100 times cured no more. It cured none of the 6 lower states. So the search was sound but slow, and 3,000 exchanges in a row cannot meet a deadline |
| Replay a central solver exactly | Not built. Its worst quarter needs sizes that may not cross, and it could never solve more than that solver does |
| Do not switch at all | Kept, as the relaxation |

Without losses, the limit rules are the conditions for a stationary point of a quadratic in the plants' outputs, within
a box. A series capacitor between two plants makes it non-convex, and switching, which leaps to stationary points, can
then circle. A method that only goes downhill cannot. A proximal step is one, and it turns out to be a power flow with a
droop, so it needed one number in `Move` and nothing in an answer.

I first thought of a fixed droop that is tightened to zero, like a smoothed characteristic. I did not build it: its path
folds where the droop equals the capacitor's reactance. Moving the droop's center instead keeps clear of that.

The first prototype, on the base cases of seeds 0 to 19,999:

| After the two quick rungs | Exchanges | Solved by neither | Faults |
|---|---|---|---|
| Nothing | 256,645 | 2,435 | 207 |
| The earlier ladder's six rungs | 481,959 | 661 | 0 |
| The relaxation alone | 317,622 | 639 | 0 |

It is not enough alone. With no descents and no search for outages, it had 12 faults in the 1.6 million cases of seeds 0
to 29,999. So it comes after the descents, and the search stays behind it. The search's extra 500 exchanges for tangles
then solved 2 more of some 8,800 hard cases, and went.

## What went wrong on the way

The faults here are of the relaxation alone, on those hard cases.

| Try | Result |
|---|---|
| Limits on from the first solve | 12 faults, against 7 with a first solve that ignores them |
| Starting from the base case's limit states | 27 faults, against 4 with every plant released |
| Following the ramp under droop | 26 faults, against 12 for the whole outage at once |
| Eight failures, not four | "Solved by neither" halved, which looked like a triumph. The new solutions had every plant at a limit, and most were at 1.5 to 3.5 pu. Now a step that holds no voltage fails |
| No bound on the droop | It crept down case300's collapse without branch-137 to a legal state at 0.5 pu, in 402 exchanges |
| One droop in pu for every plant | As good on random networks, but too soft for large plants: case300's base case failed. It is now over each plant's range |
| Relaxing past every nose | 36% more CPU for the collapses of `synth:heavy`, and 1,066 exchanges for those of case9241pegase cut 14 ways, not 164 |
| Relaxing with the base case's equivalents in place of renewed ones | It cured neither seed that it was for. Waking the areas did |

## The lower branch

The relaxation also found the oracle's state for most seeds in which ours was lower, but nothing told the ladder to
look: those states were not doubtful, since their base case was low already. They were past a fold. In five of the six
that I tested on the general path, the Jacobian's determinant had changed sign since the outage's first step.

That sign changes for 2% of the random networks' solutions, mostly because of their capacitors. It changed for none of
14,586 solutions of `stitched-62k`, case6470rte, case3375wp, case1354pegase, case300 and case_ACTIVSg2000, with every
outage sent down the general path. So real studies do not pay for the second look. Random networks take a fifth more
exchanges for their hard outages, and end in another legal state than the oracle's 45% more often, since the
oracle does not look further.

The fast path has no fresh factors and the base case's conductor has no area's, so neither makes this test.

## Accuracy near a fold

A tenth of the tie tolerance for every hard outage cost `stitched-62k` 4 exchanges in 6 snapshots, and left seed 835486
2.3e-4 pu out. Bounding the next Newton step by 3e-6 pu costs none there, and cures it.

## What it costs

| Outages on the general path | Before | After |
|---|---|---|
| `stitched-62k`, 6 snapshots: with no solution; solved | 12 and 20 exchanges | The same |
| `synth:heavy`, 3 snapshots | 95 and 14 | 95 and 13 |
| case9241pegase cut 14 ways, 18 with no solution | 164 | 164 |
| case300 cut 14 ways, 57 with no solution: in all; slowest | 8,397; 500 | 9,998; 700 |

The CPU times of the first two stayed within their noise, about 5%. Most of case300's rise comes from waking every area
when the descents are tangled in spite of a nose.

## The rate

Neither range had been looked at when its code was written. Each holds 19.2 million cases.

| Code | Seeds | False `no_solution` | Lower state | Inexact, or a bad read |
|---|---|---|---|---|
| 255b164 | 2,000,000 to 2,359,999 | 10 | 4 | 7 |
| c10fe7b | 4,000,000 to 4,359,999 | 3 | 3 | 1 |

The last column also gained from the fast path's new measure of weakness. The counts are small, and the six faults in
the second row's first two columns are faults of the earlier code too.

The new rungs cure nine of the earlier ten. Of the three new ones, one is of tangled limits (4116540, where the
relaxation and the search both fail). The other two have no plant at a limit: Newton's method itself misses a root at
0.75 or 1.37 pu. So the kind that I set out to close is rarer by several times, and is not closed.

Two of the three lower states had one cause, found afterwards: a solution that held no voltage kept the frozen areas
from being doubted.

A third range, 5,000,000 to 5,359,999, was run once on the finished code (57bdff1), and was less kind: 6 false
`no_solution`, 3 lower states, 4 twin roots, 5 inexact results and 7 reads that failed, in 15 networks. Faults come in
clusters within a network, so the second row was partly luck. Over both later ranges false verdicts are about half as
frequent as before, not a third, and the other kinds show no gain. The failed reads were not traced.
