# One base state in every cut

> Which of several legal base states is published, and how do the borders stay out of it?

## The problem

A tester cut random networks three ways, and got base states up to 0.0094 pu apart. Each obeyed every rule. `solve_study --other-cuts 4 --outages 0`
then showed how common that was: see the first row of the table. Two kinds came up.

- **Opposed plants.** Across a bare series capacitor dQ/dV is negative. If both plants can hold their voltages, two more states have them at limits.
- **The level.** With narrow ranges, two ordinary states lie either side of one in which no plant regulates. Nobody had reported this kind.

Each area switches its plants against X-nodes that are not yet the solution's, so the borders decided which state was reached.

## Options

| Option | Judgement |
|---|---|
| Switch only at solved power flows, in every network | A round takes 3 to 4 exchanges, and a whole large base case takes 4 to 7. Not built |
| List the legal states, and rank them | There are 3 to the power of the plants, and the rank needs voltages that do not cross. Not built |
| Freeze only the opposed plants between solves | An area cannot tell which they are, so the set would depend on the cut. Not built |
| Take the slow way wherever a series capacitor is | Every large study has 16 to 1,365 negative reactances |
| **Take it where plants may be opposed, or at most three hold** | Chosen. By the inertia of the Laplacian, none of 13 public cases and 8 large studies has opposed plants |

The test of an area may err on the safe side, since a single state is found either way. Six large studies take the same exchanges as before, and their
CPU time differed by less than the machine's noise. A small network whose plants stay in the model's limit states takes none more either.

## What each step gained

Networks in which five cuts did not give one state:

| Step | Small | Narrow ranges | 150 more buses |
|---|--:|--:|--:|
| Before, with any whose refusals differ | 69 of 5,000 | 15 of 5,000 | 7 of 200 |
| Five rounds of switching, then a relaxation with solved steps | 2 of 5,000 | 8 of 5,000 | 1 of 200 |
| Trials of plants after an unregulated root; a long first step moves the droops at once | 0 of 4,000 | 0 of 5,000 | 0 of 300 |
| The same on fresh seeds, the small ones with islands and DC lines | 1 of 10,000 | 0 of 25,000 | 0 of 500 |

In that one, 195007193, the very first droops resonate with a capacitor and have no power flow. Their step now leaves the first round's state.

The sequence is the same in every cut as long as Newton's method reaches the same power flows. It is not sure to end in a legal state. Where it does not,
the other searches' root is published, and the borders could still choose. The reason of a refusal can differ too (91004911, 195002374), and near equals go by the
centers' precedence, which the comparison passes over.

A wrong guess was that solved droop steps always exist. A gain that doubles passes the capacitor's stiffness, and near it the power flow has no root nearby.

Switching comes first, since it gives a central solver's state. That can be the one between the other two, from which curves turn sooner. On 400 small networks, 61 outages
were not `connected` before, 50 are now, and 40 would be with one round of switching.

## Outages that were connected in one cut only

In 92000011 with 150 more buses, 56, 105 or 161 of 457 outages were not `connected`. No check was at fault: the base states differed, two of them by only 0.00017 pu.
All cuts now agree on every outage, and 161 are not `connected`.

The new base states of two kept cases did show a fault in the check. A link's step crossed in units of 2.4e-7 pu, which is more than a plant's whole range beside a tie of no impedance.
So `generator-13` of 823756 was `connected` past a turn, and `generator-14` of 8906 was not, with none. The rounding now follows the area's stiffness, and so does that of the miss.

## Two refusals

| Refusal | Cause | Cure |
|---|---|---|
| 740000662 with 8,000 idle buses | Not its search, as was thought. Its 8,000 currents were added to that of a link of 1e-7 pu, and their rounding never fell under the tolerance | Stiff links are added last |
| A ring of resistive breakers | The two plants seem at rest, 1e-6 pu from one setpoint, while one creeps toward a limit. With both held the equations are singular | A pure resistance counts as opposing its plants. If no root follows their rest, they relax for 20 steps more. Of 18 such rings 6 were refused, and now none |

## Where the sequence finds nothing

Later sweeps found 805633084 (0.009 pu) and 805884159 (0.0017 pu). In both, switching circles and relaxing fails, in all cuts or in all but one, so the quick searches chose.
A fourth step was built, which lets each plant that breaks a rule draw whether it switches, by its unit's number, for up to 160 exchanges. It runs only if another search has a root.

That cures the first. In the second, 44 draws meet no legal state, and the draws were not tuned to it. In 12,000 fresh networks, each cut four ways, no two
states differed, with or without the step. One of them, 61009740, is solved in two cuts and refused in the other two.

It also gave the kept case 7793935 a state at 0.732 pu in place of the searches' 0.785. So it lost, and is in `experiments/base-states`.

Refusing every snapshot with no canonical state would end the kind by construction. It was not taken, since it trades a legal answer for none.

### Pivoting in place of switching

The three seeds had three causes, and the guess that they shared one was wrong.

| Seed | Cause | Cure |
|---|---|---|
| 805633084 | The sequence found nothing | A fourth step pivots from 32 drawn limit states side by side, and then from 32 more. It starts at a solved power flow, and a plant's draw follows from its own data, so each cut follows the same curves. 27 of the 32 end in a root, in every cut |
| 805884159 | One cut took a relaxation step for solved, since its X-nodes showed 1.4e-4 pu of a step of 8e-3 pu | The step must also have shrunk to a twentieth |
| 61009740 | No choice at all, but a wrong answer: the curve from the model's voltages ended at 0.117 pu, below two noses that hide each other from the five signs | Only the curve from no load vouches for an implausible base state |

What failed on the way:

- Pivoting from the power flow in the model's limit states found nothing in 62005156, where two plants with no impedance between them both hold their voltages. That with the first droops is a milder start.
- Pivoting alone found nothing in 62004156, whose level swings between states with no voltage held. The trials of plants find its state.
- The draws were first keyed by the unit's row. The privacy test then failed, since the traffic depended on the model's numbering.
- Those trials before the pivoting made 805884159 differ again, since their steps are not solved. They come last.

In 10,324 fresh networks, each cut four ways, no two states differed, and the other searches never had a root where the sequence had none.
One kept case still has such a root. So the kind is not ended by construction, but no case of it is known.
A refusal is still `diverged` in one cut and a `shortfall` in another, in about one network of 4,000. Those that were looked at both lack headroom and collapse.
