# Small networks in lockstep, from limit to limit

> How is a leap to another legal state ruled out?

**Partly superseded** by [One closing check for outages](one-closing-check.md).
Lockstep remains, but a network's size no longer chooses it.

## The problem

The continuation across centers takes long steps, and switches many plants inside each. A million small random networks
(seeds from 60,000,000, commit `8546caf`) showed 306 faults in their outages: 76 states that were not the connected one, 13
false collapses or shortfalls, 81 swaps between those two, 54 margins and 82 last states. Another 250 solvable outages were
`undetermined`.

Every one was a step that passed something unseen: a limit at which the curve turns, a fold just before a unit reaches
PMAX, or a fold of an area held at its X-nodes. Checking unusual ends again in finer steps had been tried, and these were
what it left.

## The idea

The solutions form a curve that is smooth between limits, and has one way on at each. So a method that stops at every limit
cannot leave it. The only question was whether that fits 200 exchanges, since the conductor cannot see another area's plants.

| How the conductor learns of a limit | Exchanges | Result |
|---|---|---|
| Areas send each plant's margin and its gradient | 1 a step | Not built. It gives away the interior. |
| Ask how far each may go, then step | 2 a step | Not built |
| Step, and an area that would pass a limit answers with the part that it allows | 1 a step, 2 at another area's limit | Kept. A collapse takes about 18. |

A limit is located on the linearised curve, which is wrong to second order. Only a breach that grows along the curve counts,
so a plant that has just switched cannot switch back for that error. That one rule made cycles impossible.

The first version took the 306 faults to 107, and the 250 to 80. What remained was of five kinds:

| Kind | Cure |
|---|---|
| A fold in the slack, just before a unit reaches PMAX, after which the sign is right again | A unit's PMIN and PMAX end a step as a reactive limit does |
| A step over two folds, which ended 23% of its length from the curve | A step must end within a tenth of its length |
| A switchback that the search missed | See below |
| A tie that is dead, beside an island with no solution, made its outage `undetermined` (64 of the 80) | Only a live tie changes that island |
| The lanes found an ordinary state where the curve leads to 0.89 or 1.43 pu | They hand on an outage that leaves none of the base regulators holding, or whose first step is past a fold |

## Passing a switchback

| Option | False collapses left, of 14 | Why |
|---|--:|---|
| Sixteen random attempts of the fallback, just past the nose | 14 | They told limit states apart by where Newton's method leads, and at a corner both sides lead to the same place |
| Following the curve backward until it returns (`ac9f65b`) | 12 | It runs back to a share of -20 or -47, while the state that is wanted lies 0.003 pu away |
| Other limit states in the linear model, breadth first (`b55d93c`) | 1 | It cannot pass an S with no limit in it |
| The curve for a short way, and then the limit states, nearest first | 2 | Kept. Both are true noses, with a root beyond |

I first measured a jump at the owner's buses and the X-nodes. One of 0.02 pu there was 0.07 pu inside a neighbour, so now
every area judges its own.

## Wrong guesses

- **Half of the "wrong states" were wrong.** In about 40, the curve leads to 6 to 22 pu: one plant is left, at a limit, with
  nothing to hold the voltage. Tieline had published the ordinary root, as a central solver does. The audit was wrong to
  demand the other.
- **Then the curve should end at 1.5 pu.** That made 13 new faults and 20 misses in the next million, all from curves that end
  at 1.49 pu for the oracle and 1.51 for the solver. Both now follow it to its end. Preferring a plausible root to that end was taken back too: it hid an overvoltage of 1.67 pu.
- **A nose with headroom to spare is always a collapse.** Seven in a million lie within 2% of the end of the headroom, and the
  oracle steps over them. Either verdict is true there.

## The same for large networks

Lockstep was tried as the second stage of a large network's outage, after a stall. The measure is the 58 solvable outages that 120
random networks of 250 to 290 buses left `undetermined`, and five collapses of drawn studies.

| After a stall of four exchanges | Of 58 | Of 5 |
|---|--:|--:|
| Nothing. The continuation often repeated one exchange twenty times | 58 | 5 |
| Lockstep from the last state that held | 19 | 4 |
| The fallback | 11 | Not run |
| Going back to the last exact state, with the fallback beside it | 12 | 3 |
| Going back only from an exact cycle, with the fallback beside it | 15 | Not run |

Lockstep lost: on 25,000 buses a limit comes every 0.003 of the share, and 14 exchanges gained 0.02. Going back from every stall
took one drawn study's slowest 45 collapses from 2 undetermined to 9, so the last option is kept.

## What it cost

- There are now two ways to step along one curve, and the random networks test mostly the one that large networks do not use.
  The other is far less sure on networks this unkind: on the 120 above, it left 260 solvable cases in a million undetermined.
- `most-outages-collapse` took 4.1 CPU-s in one process where it had taken 2.4.
  On two cores it now publishes in 1.8 s, since a batch with over twelve hard outages searches beyond none of its collapses. With that
  search it took 5.4 to 5.9 s on a busy machine, against 3.0 without. It leaves 26 of 250 listed collapses with a root beyond, in place of 3.

## A nose at another area's limit

One piece of lockstep did carry over to large networks. On a fresh drawn study, 19 outages of a snapshot were `undetermined` after
13 to 18 CPU-s each. A limit ended the curve inside an answering area, so its plants settled in no step past that place. It stood
at an illegal state, and was asked about the same point twenty times. An area that is stuck now steps to its first limit
alone, and reports a nose if the sign changes there. That by itself cured neither of two samples, since the area had already left the curve.
With the conductor also halving the way to such a point, both became collapses in 1.2 and 1.6 CPU-s, and 6 of the 19 were left.

## The last wrong answers, by kind

A fresh million at `5b27991` gave 42 faults, where the first had 408. Thirty were one limit of last states across DC lines. With
those left from earlier runs, 15 seeds had a wrong outage. Each was traced step by step beside the oracle, and most first guesses were wrong.

| Seeds | Cause | Cure |
|---|---|---|
| 70216107, 70142594, 170219936 | The search for a switchback told limit states apart by their Newton step. A plant behind a bus that holds its voltage moves no X-node, so the one legal state was dropped as already known | Each area names its limit states by a keyed digest |
| 70154526 | The search ended at the first state within 0.04 pu, although another lay 0.005 pu away | It goes on until it has one within 0.02 pu |
| 63552420, 65339298, 70418642, 70664999 | A jump of 0.02 to 0.04 pu led to a sunk root, which was taken for the connected one | After such a jump the fallback's roots compete |
| 70219268 | Among five hard outages, a shortfall at 0.31 pu got one brief attempt | One at unusual voltages gets the whole search |
| 60825468, 63439508 | The base case itself lies on a branch of high losses, so every attempt from it lacks headroom | One attempt starts flat |
| 70280534 | The lanes ended in other limit states, beside a series capacitor | They hand on a move of 0.05 pu with a switch, in a small area with one. `case300` cut five ways then has 78 hard outages for 60, at 0.13 CPU-s more |
| 70633722 | The curve ends within 1e-5 of the whole outage, inside the band of the limit rules | No distant root may stand in. It is `undetermined` |
| 170030083 | The oracle's: an inflection at 0.33 pu, too steep for its shortest step. With 1e-8 it reaches our state | The oracle's steps |
| 70541380 | The oracle's: a limit just past a fold, where its Newton's method took the wrong side. From 0.01 pu higher it jumps 0.003 pu, and ends at our margin | The oracle's jump |

What lost:

| Tried | Result |
|---|---|
| Switching every plant at the nose, not only those that break a rule | It cured none of the first three, which is how the true cause came out. With the digest it added no cure, broke one kept case, and took states other than the oracle's from 11 to 22 |
| Following the outage's curve backward, in place of the flat start | It found one of the two roots |

## Curves that did not end

In 24,000 fresh networks, 89 curves used up their budget or their step length. The search then had as few as 38 exchanges, and half of its
attempts started from the useless end. That left 42 `undetermined`, of which the oracle solves one. Now 15 are, and it solves none.

| Kind | Of 89 | Cure |
|---|--:|---|
| The voltages run away, since no plant holds one | 32 | Steps grow by a fifth of the excess over 1.5 pu. The connected state is reported, as at 12 pu, where an ordinary root was. No search starts from such an end |
| A voltage falls to zero | 29 | That is the nose of a bus with no load |
| The error of a long step misplaces a limit that the curve only grazes. The next step goes back to it, and so on in a circle | 28 | A limit that lies over a quarter of a step behind has the way from before it taken again, in steps that stay half as long. Most then take 11 to 25 exchanges in place of 150 |

I took the last kind for five cases at first. The fallback had solved the others, with a root that need not be the connected one.
Switching the plant back in place failed: the state was then too far from the curve, and it made 8 more kept outages
`undetermined`. Going back without keeping the steps short went round in a circle.

The 15 are singular or all but so: the curve is vertical at a share of 0, and the sign there is rounding. Where one bus is left with its plant at a limit,
the curve now starts from the setpoint. Disbelieving every such nose was tried first, and made 24 of 1,500 noses `undetermined`. Calling it a collapse
whenever the curve from there made no way gave a false one within 20,000 networks (74025087), so that curve is judged as any other.

Pivoting had hardly worked in an outage. The relief at the X-nodes left out the conductor's own flows, and an untouched area gave no tangent after
a restart, so 20,163 of 20,167 draws on `case300` died at once. Mending that found 2 more roots behind 1,500 noses, but every true collapse then
used its whole budget: 10,117 exchanges on `case300`, for 7,561. A limit of 64 for that search keeps both roots, at 7,690. So does 48, and 32 does not.

## Where it stands

The larger random networks (`--more-buses 250`, 71,000,000 on) gave 267 faults in 1.9 million cases at `5b27991`: false collapses and refused base
cases, from switchbacks and from plants across ties of no impedance. Lockstep and pivoting handle both, but need more than 40 exchanges.

Calling areas of up to 400 buses small was tried, and not kept. It took 60 of those refused base cases to 20, and 57 false collapses to 2,
but it only moves the edge. It also spreads the searches' cost: one collapse of `case1888rte` in seven areas went from 3 exchanges to 142, with
42 MB and 1.9 CPU-s. The searches need a bound on their work for each snapshot first, which `case300` needs already. Three sampled refused
base cases stall before a share of 0.14 on the way from no load, with the limits applied all along; 0.3.0 solves them.
