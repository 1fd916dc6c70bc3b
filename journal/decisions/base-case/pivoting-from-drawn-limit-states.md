# Pivoting from drawn limit states

> Why did random switches refuse 97 base cases in a million, and what replaced them?

## The problem

Of a million small random networks (seeds from 60,000,000), 97 had their base case refused although the oracle solves it, and
5 were published up to 0.42 pu below the oracle's state. The fallback was then [Newton's method with random
switches](../hard-outages/a-fallback-with-a-memory.md), last at commit `babaa93`.

The first guess was that lockstep failed to repeat the steps of a central solver. That explains under half: the oracle's plain
switching fails on most of them too, and only its continuation from half the load solves those.

| Kind | Example | Why it was missed |
|---|---|---|
| Two plants joined by a link of almost no impedance, in 4 to 9 buses | 60035127 | Both break a limit, and one alone must switch. Limit states were told apart by their voltages, which across such a link are the same for the right switch and a wrong one |
| A plant behind a series capacitor | 60730704 | The plant that breaks a rule goes back and forth. The one that must switch is its neighbour, which breaks none, so no rule that switches breaches can get there |
| A lower root that shows at no X-node | 60399411 | Newton's method ended there in six exchanges, and the conductor saw nothing amiss |

## Following the curve backward

The limits are a complementarity problem. Its curve can be followed from limit to limit through every turn, as in Lemke's
method, and then needs no luck in the choice of plants. A central prototype, of 60 lines with dense factors, tried starts on
1,603 networks: the 103 that had failed, and 1,500 in which the curve from the flat start, with every plant holding its voltage, fails.

| Start | One draw succeeds | Not solved by 8 draws |
|---|--:|--:|
| Half of the plants at a limit | 71% | 6 |
| 70% | 80% | 6 |
| 70%, up to 0.1 pu from their setpoints in place of 0.03 | 82% | 3 |
| 70%, up to 0.005 pu | 73% | 17 |
| 70%, all at QMAX | 79% | 27 |
| All | 2% | 1,485 |
| 70%, and the curve may go on below a share of 0, against ending there | 80%, against 77% | 6, against 8 |
| 70%, going the way that a sound network's determinant gives | 93% | 7 |

One of each count is 53946, which has no plausible root.

- **A wrong guess:** that the natural start, with all plants holding, would do once the curve was followed backward. It
  solved few of the capacitor cases, however the plants' outputs were drawn. Two plants that hold across a capacitor give the start the
  other sign of the determinant, so the curve leads to a second solution of the start's equations. With most plants at a limit
  the start has the usual sign. With all there, it has the other one again, from the lines' charging.
- The absolute sign gains on one draw and nothing on eight, and a federation knows only relative ones. It was not built.

In the federation each area draws its own share of plants at a limit. On 6,152 networks that need the fallback, two draws
left 563 unsolved with a share of 0.5 to 0.9, 413 with 0.3 to 0.7, 782 with 0.7 to 1, and 369 with 0.2 to 1, which is kept. Of those
369, eight draws left none that the oracle solves. Steps of 0.025, 0.05 and 0.1 pu made no difference.

A count of draws was the first bound. One draw an attempt lost two kept cases, since a third of the draws return to 0 within
four steps. Four took `most-outages-collapse` from 92 to 243 MB, since at a true collapse each runs to the nose and back. So the
bound is in exchanges, which repeats the quick failures and not the slow ones.

## What the random switches still found

Kept beside the draws, they solved 10 more of 770 refused base cases. All ten had every bus between 0.26 and 0.55 pu. They are
deleted, with the shared list of solutions, the switch of one area alone, and the release of one side's limits. Giving the
textbook only a quarter of the attempts lost seven outages of the kept cases, so it still goes first from every start.

## A lower root inside an area

An area now tells its `sag`. An absolute level of its lowest voltage would have told every peer, in every snapshot, whether the
area has a violation, and would have sent a network with one weak bus into the search each time. So only a bus that has
fallen since the last solution counts. The cost falls on cold starts. Treating a sag like any other doubt took `case300` from a flat start from
6 exchanges to 143, so a root with no other fault now skips the curves, and gets 40 exchanges of the fallback.

Counting high voltages as well chose, in 60132050, a root with a bus at 0.86 pu over one with the same bus at 1.23 pu. The
oracle takes the higher, and so does the usual meaning of the upper branch. Only sags count.

## Roots beyond a nose

Of the 250 collapses of that million with a root beyond, 243 had never been searched: they had no series capacitor, and were one of
many hard outages. Every collapse of a small network now gets one brief attempt. In the 137 networks concerned:

| Its exchanges, at most | Collapses with a root beyond | `most-outages-collapse` |
|--:|--:|--:|
| 0 | 112 | 83 MB |
| 16 | 76 | 92 MB |
| 24 | 40 | 96 MB |
| 40, kept | 7 | 105 MB |

A brief attempt can find the lower of two roots (234038), so an unusual one starts the full search. Beyond a nose, a root at
0.948 pu was preferred to one at 1.17 pu (63346520, 60755900). Holding a low voltage against a root only if its determinant had
the other sign broke three kept outages. Holding it against every root broke none.

## Networks that are not small

With 250 more buses, a random network has about a hundred plants and a dozen series capacitors, but only a large network's
budget. Of 300 (`--random 64000000 300 --more-buses 250`):

| The base case's fallback | Faults | Refusing `case9241pegase` at 1.3 times its load |
|---|--:|---|
| 26 exchanges, one attempt | 11 | 65 exchanges, 7 MB |
| 80, kept | 7 | 87 exchanges, 10 MB |
| 80, four attempts | 5 | 99 exchanges, 28 MB |
| 150, eight attempts, with draws | 5 | Not run |

Pivoting takes two exchanges for each plant that switches, so it does not arrive. These networks need a method that switches
many plants in one step, which [the relaxation](relaxing-a-base-case.md) now is.

## What remains

- 63404630 is refused. Its last plant reaches QMIN within about 1e-6 pu of the end of the curve, so each of its two states breaks the
  rule by a little more than the solver's band, and by less than the oracle's.
- With no reactive limits all draws are the same. In 63439508, `branch-5`, a resonance has a root that only the oracle's Newton
  steps reach, and the outage is called a `shortfall`. The base case of 65100904, also without limits, is refused.
- 60825468 `branch-16` is a false `shortfall`. Drawing on after a root without headroom did not cure it.
- 63552420 `branch-45` and 65339298 `branch-23` end up to 0.09 pu below the oracle's state.
- 53946 is rightly refused: its one legal root is at over 2.3 pu. The case file has the arithmetic.
- On 257,831 networks from seed 61,500,000, which played no part in the design, no base case was wrong or falsely refused.
