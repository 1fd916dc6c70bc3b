# The last state that held

> Why did it lie past the nose, what does correcting it cost, and how do several islands come to one share?

**Partly superseded** by [One closing check for outages](one-closing-check.md).
The search for a last state is gone.

## The problem

For a collapse, every center stores a state before the nose, with its share of the outage. The audit found some "near no
solution", mostly after the loss of a plant's first unit. And with two lines of 0.1 pu and 600 MW, whose nose is at 0.667,
the stored share was 0.688.

## What it was

The first guess was the read: after that loss the setpoint moves with the share, and a read must move it in the same way.
That was wrong. The read needed no change. There were three other causes.

| Cause | Seeds | Cure |
|---|---|---|
| The audit took the setpoints at the margin, not at the state's own share. A plant that held its setpoint then seemed to be 1e-4 pu off it, and was put at a limit. | 2151, 2665, 100000570 | It takes the stored share |
| A point counts as on the curve when it is near to it at *any* share. Where the curve is flat or turns, its own share was out by up to 0.07. | 2966, 7418 | The point is corrected |
| Two buses lost all that held their voltage. The curve ran to 26 pu within a share of 2e-5. | 762 | The base solution stands in |

## Options

| Option | Result |
|---|---|
| Store the share of the nearest point on the curve | Not built. It needs no exchange, but the voltages stay off the curve, by up to 0.2 pu at that share, and a read solves the equations at the stored share. |
| Correct the point after the fallback | In small networks the fallback had spent the budget: about 55 of 469 collapses in 6,000 random networks stayed as they were. |
| Step back without bound until a state holds | It ended as far as 0.33 before the margin, where the curve has a switchback behind it. |
| **Correct it before the fallback, within 0.08 of the margin and six exchanges** | All of those held. In one strained study of 60 collapses, half needed no exchange, and they took 0.9 more on average. |

In that study three collapses kept an uncorrected point, since the steps back met the other sign of the determinant.

The cluster's test of the share had been loosened to 0.05 past the nose. It now demands a share before the nose, and the
closed form to 1e-3 in place of 1e-2.

## Several islands

An outage that takes out a DC line reaches both its islands. They were solved one after another, and the first with no
solution gave the verdict and the only stored state. The others read back as in the base case, with the line still running,
so the whole was no solution: 30 cases in 300,000 random networks with DC lines. The verdict also depended on the islands'
order, since a collapse at 0.9 in the first hid one at 0.2 in the second, or a shortfall before it.

| Option | For | Against |
|---|---|---|
| Store nothing more, and solve the other islands when they are read | No exchange | An island with ties cannot be solved by one center, and an earlier nose stays hidden |
| Give each method a share at which to stop | No new problem to pose | Lockstep has one, but the long steps, the fallback, pivoting and an area that conducts itself all end at 1 |
| **Pose a smaller outage.** The scope names a share, and each area makes the injections that are left at that share a part of its loads | No method changes. A read was already able to solve at a stored share | An island that was solved before the collapse was found is solved again |

Only the third was built. The conductor keeps the least share that has held, and solves each island whose result is for another
share, until all agree. An island that then collapses lowers the share again; one that lacks the headroom makes the outage a
shortfall. An outage in one island takes no more exchanges than before.

Solving the islands side by side would save exchanges, but a center in two of them would keep both states under one answer, of
which only one might be final.

Of the two such faults in 30,000 networks from seed 170,000,000, this cured one. The other, 170024102, looked the same and was
not: the part that survived had no unit that shares the slack, so its curve began past the headroom and met a limit at 0.008.
An island in which no unit can move now reports a shortfall in place of any collapse.
