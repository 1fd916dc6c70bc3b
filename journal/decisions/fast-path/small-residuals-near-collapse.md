# Small residuals near collapse

> When does a residual within the tolerance hide an error of voltage?

## The problem

About one outage in two million of the random networks met every tolerance of the fast path, and was still up to 4e-4 pu
from the oracle's state. The only guard was a count: an outage that took 14 iterations or 4 exchanges was solved a little
more closely. I expected one cause, a slow iteration that stops early. There were four.

| Seed | What was weak | What shows it |
|---|---|---|
| 214636 | The owner's area after the outage. Its last step was 7e-4 pu, for a residual of 6e-6 | Anderson's method already has a step and the change that it made to the next. Their ratio rose to 52 |
| 801666 | The base case, in a pocket at 0.54 pu that spans areas. Each area by itself was sound | The boundary system: a mismatch of 1 pu moves an X-node by 15 pu or more, and the flows are rounded to 1e-5 |
| A feeder built for the test | The base case, inside one area. It was 5e-4 pu out | One solve, which raises the area's setpoints and X-nodes together |
| 2205806, 2330700 | Plants at their limits, or units with no headroom. The base equivalents made the error 50 to 200 times too small | How far the last exchange moved the X-nodes and the reference bus, for the gap that it closed |

## Options

| Option | Result |
|---|---|
| Iterate on, always | The rounding of the X-nodes and flows is a floor, and a ratio of 50 lifts it past 1e-4 pu |
| Leave the lanes at a ratio of 15 | 3050754, at 6.7, could not be read back |
| **Leave at 6, and solve more closely from 3** | Nothing more leaves on `stitched-62k` or `synth:heavy`, where such outages failed anyway. Two more of 3,000 do on case9241pegase |
| Send all outages the slow way once an area's base solution is weak | One overloaded feeder would make every snapshot slow. So the area names its weak outages in its answer, and the owner closes them more tightly |
| Aim a weak case at a quarter of the tolerance, as before | The feeder was still 2.6e-4 pu out. A hundredth cures it |

Seeds 3,100,000 to 3,219,999 have 6.2 million cases, and had not been looked at. The second row includes that day's
changes to the general path.

| | Over 1e-4 pu from the oracle | Over 6e-5 pu |
|---|---|---|
| Before, 255b164 | 4 | 19 |
| After | 0 | 2, both on the general path |

Over 23 drifting snapshots of `stitched-62k` the batches take 138 exchanges and 16.1 MB, before and after, and their CPU
time differs by 1%.

## Wrong guesses

- **That the general path was a safe place to send them.** It stopped early on 835486 and 705692 too, and needed a cure
  of its own.
- **That a loose X-node means a loose bus.** case9241pegase has branches of 70 pu. In one cut of 40 on the public cases,
  the middle of such a tie sent every outage down the general path. A tie's own impedance no longer counts, and 78
  further cuts show no such step.

These are estimates from what the iteration has seen. They are not bounds: a weak direction that no step took stays
unseen.
