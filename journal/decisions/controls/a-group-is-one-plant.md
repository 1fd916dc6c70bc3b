# A group is one plant

> How does remote and shared regulation fit a solver of fixed pivots, without a second rule for limits?

## The problem

Most units in real files regulate the far side of their transformer, and several share it. Held at the solved state, only 66 of 300 Portuguese outages agreed with
PowSyBl. Three things made it hard to add:

- The factors have fixed 2×2 pivots. Putting "the far bus is at its setpoint" in the plant's row leaves that pivot singular.
- Some 25 files switch limits, test them or store them, and all take a plant to be one pair of voltage and output.
- The lanes solve in single precision, and the linear bound must stay a proof.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| The level in the regulated bus's magnitude slot | No fill. But a step there is no longer a voltage, for every reader of steps, and moving the setpoint becomes a side on many rows plus a direct term after the backward solve |
| A very stiff droop, Q = G (setpoint - V) | Nothing else changes, but G times the error cancels in the backward solve. G of 1e9 is lost in single precision, and 1e5 is not exact |
| The plant's own row, with the plant ordered after the bus | Right for one plant. With several, which row is free depends on which are at limits, and each row reaches the others' neighbours |
| A limit state for each plant | Plants of one group hand over at no change of voltage, so dQ/dV is singular, and the test of plants that switch always fails |
| **A node for the group** | One more row in the factors for each regulated bus |

With a node, the group is an ordinary plant there. The low-rank correction, switching, relaxation, pivoting and the stored form did not change. Sharing is a piecewise linear function
of the total, as the slack's is, and needs no state. The total is read from what the network draws, so it is no unknown of a state either.

The node's step is scaled by 2⁻³⁰, so that no distance, stride or coordinate sees it. Floating point does not care.

## What went wrong

- **The node kept a dark bus's identity row, as a droop of 1e-9.** That seemed free protection against a vanishing pivot. Beside a half tie of 5e-8 pu it put the equivalent
  out by 2%, and the bound's test found flows 2e-4 pu from the proved ones. Now the pivot is floored, and an area in which the floor acts proves nothing.
- **A held voltage's error was weighed by the area's stiffest line.** With a slope the error holds the rounding of an output, times 1e7. Of 600 unkind networks, 5 base cases were
  refused, 3 outages undetermined and 12 reads failed. With the slope in series with that stiffness, none was.
- **A lost plant on the base factors.** Its share of each step still went to it. By reasoning that converges only by that share in each iteration, so the correction moves it to the others, with one row for each.
- **Only remote plants got a node.** A switch that some outage opens stays a branch, so local units on its two sides were two plants, and fought if their setpoints differed. The list of outages
  then changed the base case, by up to 0.009 pu in random models. Every station with units on several buses now has nodes.
- **A group that has lost its path** moves other buses far more than its own. Its row of dQ/dV fails the test of the symmetric part, though the matrix is a P-matrix. The fast path now takes such rows out one by one.
- **The trial's own controls.** Regulating star points behind a negative reactance sent 108 outages of `stitched-62k` to the general path, rightly: those groups work against their neighbours. Without them it is 2.

## A group that is left powerless

A meshed plant that loses the line to its bus may reach it only past other plants that hold their voltages. Its gain is then about zero, and of either sign. In synthetic studies of Tidewater size
that was 4 to 6 outages of 3,000. They took up to 100 exchanges each, and made a snapshot four to six times as dear. One was `undetermined`. In smaller studies two were a `collapse`, since a steep turn got no search.

| Change | Outages that still took the general path, seed 1 |
|---|--:|
| None | 6 |
| The P-matrix test | 3 |
| Such a group switches first and alone, and the X-nodes' weakness is judged in the final modes | 1 |
| Withdrawn: if the test still fails, or the gain is negative, it counts as fixed at its limit, and the state as not connected | 0 |

The general path now also relaxes the plants at a turn if the outage takes a group across its range. That solved both false collapses.

The last row was withdrawn because it followed no curve, so its state could be another legal one than the curve's. Those outages take the general path.

## Results

| | Before, held | Now |
|---|--:|--:|
| Portugal, outages that agree | 66 of 300 | 300 of 300 |
| WECC 240 | 63 of 291 | 291 of 291 |
| Texas with made-up controls | 24 of 153 | 150 of 153 |
| MicroGrid | 6 of 54 | 54 of 54 |

On 600 tame random networks, 45,838 states agree with a central solver of another formulation within 4e-5 pu, by either path, and none that it solves is missed.

## ReliCapGrid

The guess was that Svedala lacked a solution for want of remote regulation. It has none of that. A dense Newton solver in NumPy, with all reactive limits widened by a parameter and the mean voltage as its
coordinate, shows a fold at 0.19 MVAr for each plant. Beyond it the parameter only grows, up to 1.9 pu. For the four operators the least is 3.8 MVAr, at 1.39 pu.
