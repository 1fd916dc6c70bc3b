# One continuation in place of the ladder

> How is a collapse shown in two exchanges, and not in hundreds? It replaces the ladder, descents, relaxation and lottery below.

**Partly superseded** by [One closing check for outages](one-closing-check.md).
Continuation remains, but no longer gives the verdicts.

## The problem

Version 0.3.0 solved a hard outage by a ladder: Newton's method, then a ramp, descents, relaxed limits and a lottery of
descents, each rung added for a few small random networks. It is at commit `7ef46f0`, in `src/solver/newton`. A ladder
can only show that an outage has no solution by failing at every rung, so a true collapse paid for all of them. Real
networks have dozens of true collapses, and their snapshots were refused as late.

A continuation applies the outage gradually, and ends where the curve of solutions turns back. That is a proof of sorts,
it comes early, and it gives a margin.

| Collapses of one snapshot | Ladder | Continuation |
|---|---|---|
| `strained-62k`, 36 | 670 CPU-s, 3.6 GB, refused | 73 exchanges in all, 5 MB, 8 to 15 CPU-s |
| `europe-13k`, 5 | 2.5 GB, refused | 18 exchanges, 7 MB, 2.7 CPU-s |
| `west-10k`, 4 | 900 MB | 13 exchanges, 2 MB, 0.5 CPU-s |
| `most-outages-collapse`, 97 | 300 CPU-s | 65 MB, 1.3 CPU-s |

The continuation's figures are from `solve_study --each`, in one process on a shared machine.

## Who traces

| Option | Result |
|---|---|
| All areas in lockstep, one Newton step per exchange, limits switched when a point has converged | Built. It takes an exchange for each step and each round of limits. On one drawn study it left 26 outages undetermined where the next option left 17. It is now the fallback. |
| The owner traces its own area against the others' linear equivalents, and an exchange only checks a point | Kept. Most collapses are local, and take two exchanges: one point before the nose and one past it. |
| Each area solves against a Robin condition in place of fixed X-nodes | Not built. It would spare the false folds below, but needs an equivalent of the rest for every area. |

Held at its X-nodes, an area can fold where the whole network does not, behind a series capacitor. So an answering area
stops just past its own fold, and the owner judges by the sign of the whole determinant.

## Reactive limits

Switching between steps, as a textbook continuation does, needs a short step for every plant that reaches a limit:
hundreds in a large area. Switching inside the linear step, until the predicted state breaks no rule, takes the same
long steps as with no limits.

A ramp to the base case with the limits ignored, and applied afterwards, was tried against a ramp with them. The first
ends in the cycles of switching that the ladder was built for, so the limits apply all along.

A plant beside a stiff tie crosses its whole range within a small move of the X-node, which no linear equivalent shows,
and the owner's steps leapt from one limit to the other. Bisecting those steps was slow. Stopping such a plant at its
setpoint first, as a central solver does, cured most. Doing so from the first exchange costs easy outages one more, so
it starts at the fifth, or at the first reversal.

Behind a series capacitor, more reactive power lowers the voltage. The curve then turns back at a limit although the
plant's other limit is legal a few thousandths of a pu away. That was 1 case in 400 of the random networks. The tracer
tries nearby limit states there. A jump of the fallback passes such a turn between areas. At 0.08 of the outage it also
passed the next nose, and so failed; at 0.05, and on large networks where the tangent is flat, it left 1 of 5 low margins
of one drawn study, made 2 right and 2 undetermined.

## Bytes

A whole Jacobian in every answer costs megabytes an exchange on a backbone with hundreds of ties.

| Option | Result |
|---|---|
| The largest singular directions of the change | Rank 149 to 188 on `europe-13k`'s backbone: no saving. The change is large in stiff directions that do not matter. |
| The dominant invariant subspace of the change times the boundary impedance | Rank 1 to 20. It costs exchanges: 319 against 236 on `west-10k`'s hard outages. Kept. |
| Exact Jacobians, and new factors at every point | Tried to see whether the updates caused the undetermined outages. They did not, and nor did their threshold. |

## Wrong guesses

- **A nose needs a point on the curve beyond it.** It does not. A linear model overstates what a network carries, so
  a point that is off the curve bounds the nose from above as well. Demanding one left up to 43 outages of a drawn study
  undetermined.
- **Then the point before it need not be on the curve either.** It must. One that was accepted at the whole outage gave
  a margin of 0.999 where the curve ends at 0.915, and other areas listed violations for a collapse.
- **A linear model always overstates.** Not if it stands at the wrong limits. A point 0.07 pu off the curve showed a nose
  at 0.31 for an outage of `case_ACTIVSg25k` that solves at ordinary voltages, and states with a tie mismatch of 1e-2 pu
  read back as no solution at all. Both sides of a bracket must now be near the curve and near each other.
- **Any point beyond will do.** One that is 0.1 pu down the lower branch lies where the equivalents no longer hold, and
  the same three exchanges repeated until the budget ended. Narrowing the bracket to 0.01 pu at the X-nodes, and making
  each miss shorten the next step, took two drawn studies from 16 and 19 undetermined to 2 and 3.
- **A tangent that keeps its direction shows that there is no nose.** Where the outage's own local effect dominates the
  tangent, it keeps its direction past a nose too. The test now counts only while no nose is suspected.
- **A small network can afford anything.** Sixteen attempts of the fallback for each of 97 collapses took 60 CPU-s and
  1.4 GB. Dropping the search whenever a batch had more than six hard outages brought back false collapses in six
  regression cases. Five went again once a network with a series capacitor always searched, which is the rule now.
  Such a network with a hundred collapses is still slow.

## What it cost

- Demanding points near the curve raised a collapse's exchanges from 2.0 to 2.9 on `strained-62k`, and from 4 to 8 on
  `europe-13k`. The first table is from before that.
- On a million small random networks it is wrong more often than the ladder was: 1 case in 130,000, against 1 in 800,000.
  The audit is stricter now, as it judges margins, last states and the connected root, so the two are not like for like.
- The solver is not smaller. The continuation and its fallback have about 3,500 lines where `newton/` had 2,900, and 91
  named constants are left, in one file, those of the lanes included.
- An outage whose nose spans areas with many ties can still pass 5 MB: up to 15 MB on the drawn studies.
- The ladder's lottery found a few roots in tangled small networks that the fallback misses. Those end as `undetermined`,
  or as a refused base case; [validation](../../../docs/validation.md) has the rates.

## What came of it

The faults on small networks led to [following them in lockstep](small-networks-in-lockstep.md) and to
[pivoting](../base-case/pivoting-from-drawn-limit-states.md).
