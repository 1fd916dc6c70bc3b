# A continuation as the oracle

> Which root is the connected one, and where does a curve end?

**Superseded** by [An oracle from limit to limit](an-oracle-from-limit-to-limit.md).

## The problem

The oracle of 0.3.0 was plain Newton from the base state. It could say that a root exists, but not which root is
connected to the base case, nor where a curve ends. So the audit took any legal state that was not lower than the
oracle's, and it could not have checked a `collapse` or its margin.

The first run of the continuation showed what that had hidden. In seeds 0 to 1,999 (106,000 cases) the old audit found
no fault. The new one found 42 solved states that are not the connected one. Most stand at 1.3 to 2.3 pu with every plant
at QMIN, where the connected state is near 1 pu (seeds 158, 303, 523). The old audit counted them as "other limit
states", because they were *higher*. Five more were shortfalls found only at another root.

## The method

The oracle must not share the product's ideas, or it shares its mistakes. So it has no tangents, determinants or
brackets. It steps the share by 0.05 at most, solves each point in full with limits switched between solves, and halves
the step, down to 1e-4, if Newton fails or a voltage moves by over 0.02 pu or a branch angle by over 0.05 rad.

The injections are not summed from the lost equipment. They are the mismatch of the surviving network at the base
voltages, less what the surviving units made. That covers darkened parts, lost units and DC lines with one formula, and
the same code follows a base case from half its load. (From 95% in a large network: at half, settling the limits of
62,000 buses took 140 s.)

Two things that the definition of `margin` leaves open:

- If a plant loses its first unit, its setpoint changes at once. Here it moves evenly with the share.
- Past their headroom the units all move on. Otherwise a shortfall would end the curve and look like a nose. When the
  headroom and the curve both end, either verdict is true, and both pass.

## A wrong guess: that a limit which cycles is a nose

The first version ended the curve wherever no limit state held. That gave 258 cases, one in 400, which 0.3.0 had solved
"beyond a nose", nearly all at normal voltages. In 257 the solve with fixed limits converged and stayed near, and one plant
cycled: it passed QMAX, and at QMAX its voltage rose above the setpoint. That is a true limit-induced turning point. It is
what a plant does behind a series capacitor, where making more lowers its voltage. The curve doubles back to the plant's
other limit and goes on.

| At a limit that cycles | Curves that end though a legal state exists at share 1 | |
|---|--:|---|
| End the curve | 258 | A solver could call all of them collapses, at 1.0 pu, and pass |
| Try the other limit states, and go on if one holds within a step's 0.02 pu | 124 | Chosen |

In the 124 the jump is larger, up to 1 pu. There the audit takes a legal solution, and also a collapse, which it counts
as having a root beyond it.

## Cost

Fine steps for every case would cost more than the solver under test. A solved outage is not followed if plain Newton
agrees with it and it lies within one step of the base case. Otherwise the longest steps that keep within the bounds are
tried first, and fine ones only if they lead elsewhere. 2,000 networks took 228 CPU-s before and 260 after, on a busy machine.

On 15 busbar faults of a strained case2383wp, the ends found with the longest steps and with fine ones agree to 1e-4.

## Drawn studies

Small random networks found none of the faults that real ones showed, so `bench.strained` draws from public cases.

- Ties between random stations would carry gigawatts. Each piece is solved alone, scheduled at its solution, turned to
  its neighbours' angles, and tied only where the voltages are within 0.05 pu.
- A fixed load factor is harmless to one case and fatal to another: case9241pegase with tightened limits took 3%, and a
  Polish one 39%. So the oracle bisects for the end of the base case, and the study stands at 70 to 97% of the way.
- The first guard against low roots, 0.6 pu, rejected the large RTE cases as published. It is 0.45.
- These studies are harsher than a real day: in the five smallest of the first twenty, 5 to 16% of the outages collapse.
- The oracle needs about 0.5 CPU-s for a collapse at 2,400 buses, and more in proportion. So it follows a sample of
  them, half with the greatest margins, since a false collapse is likeliest there. lightsim2grid gets them all.

## The rare networks as files

The 210 seeds that once showed a fault were calls of the generator, so any new feature in it would have replaced them
with harmless networks, silently. They are now MATPOWER files with every digit kept, 1.9 MB in all. Rounding was not tried:
several of them lie within 1e-4 of a fold. The generator keeps its old networks below seed 100,000,000.

## What the drawn studies found

The first solver with the continuation refused none of them. It left solvable outages undetermined in three studies, one of them
at a lowest voltage of 0.94 pu, and gave one margin of 0.999 where the curve ends at 0.915.
3fd4903 cured both. Three other reports were the check's own fault: it had asked lightsim2grid about outages in a dark part.

A second pass on 3fd4903 showed what the cure had cost. Three outages of the two large ACTIVSg cases were now false collapses,
at lowest voltages of 0.87 to 0.94 pu, and margins were 0.12 out in both directions. It also showed that case9241pegase and
case_ACTIVSg25k under strain send hundreds of outages past the lanes: 309 in one snapshot, for 57 CPU-s and 358 MB. So a change to
the solver needs a pass over drawn studies, and not only over random networks.
