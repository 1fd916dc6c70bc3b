# Settling outages, and schemes

> How do taps step across borders when no position may cross?

## The problem

Every result was the state before any tap, shunt or scheme acts. In SmallGrid, 37 of 99 outages move a switched shunt in PowSyBl, and in a Texas model with made-up taps 24 of
100 move one, some in another area than the outage's. Positions are interior data, any replica must be able to answer any question, and settling may at most double the CPU time.

## What solves a round

| Option | Finding |
|---|---|
| The general path, from the last round's state | Not built. A hard outage costs about a hundred times one in a batch, and a few hundred rounds would have been several snapshots' time |
| The owner runs its own rounds against the equivalents, and asks about all at once | Not built. It saves exchanges and no evaluations, and must start again whenever another area steps |
| **Each round is an outage of its own, under a new key** | Built. The outer loops wrap both paths, and every state passes the same checks |

A step is a patch of admittance differences in its lane, with no low-rank correction. A band is a tighter threshold, so the kernels and the linear bound needed nothing for voltages.
A round starts from the base case, with the last round's corrections and curvature as its memory. So `connected` and `margin` are of the outage and its moves together, and not of the way from the last round.

## How an area knows its positions

| Option | Finding |
|---|---|
| They travel, encrypted, in the question | Stateless and simplest. But interior data would cross, no audit could read it, and its length counts the devices |
| The question repeats the boundaries of earlier rounds | A third way to solve an area at a boundary, which may decide a close call otherwise than the path that first did |
| **The question names the answer whose state moved them** | Built. A replica that lacks it gets the earlier questions, and answers them again by the ordinary code. If even that fails, the outage's rounds start anew |

## Closing a switch

Relief by injections cannot start it: across the base voltages a switch of 1e-5 pu carries thousands of pu, and its losses fall with the square of the parameter while the relief falls linearly.
So it starts behind an ideal transformer that the parameter takes away.

That gave the right states at once, but never `connected`, and a test of 44 such outages took 4 s. The test of a link evaluated both ends in the network of the first, where the switch carried
those thousands again. It now uses each end's own.

A tap on a tie moves with the parameter too. An X-node takes no relief, so its path did not start at a solution, and 15 of 1,177 settled states of random networks were `connected` only when uncut.

## Cost

CPU seconds for the second snapshot at Tidewater size, by `solve_study`. Each is the median of three runs on a busy machine, with their range.

| `tieline synth` | Instant | With `--settle` |
|---|---|---|
| No devices | 2.3 (2.0 to 3.0) | The same exchanges and bytes |
| `--steps`: 13,867 taps and 2,190 shunts | 2.1 (2.1 to 2.5) | 3.8 (3.4 to 4.2) |
| `--steps --schemes --controls` | 4.1 (3.9 to 4.7) | 6.0 (6.0 to 7.6) |

Listed schemes first took the general path, at 275 ms each, so 32 of them cost three times all the rest. Shed load, moved output and a closing line are now patches in a lane.
About 2 s of the last row are three outages without a scheme that leave the fast path.

## Close calls

A value within the solver's tolerance of a band's edge may step or not. With shunts whose bands are as narrow as the rule allows, the general path took four rounds for one outage of 250 where the fast path took five, and they ended
at the same voltages. That run had values 2e-6 and 7e-6 pu past an edge. The tests leave out outages that come within 2e-5 pu of one.
