# Listed switches moved other states

**Problem.** A switch that any outage opens stays a branch, and had a reactance of 1e-5 pu so that its opening would stay on the fast
path. With `import --faults`, Espheim keeps hundreds of them. Its base case then moved by 1e-4 pu against the plain list, and a state near
collapse by 8e-4.

| Reactance, pu | Espheim's 1,350 outages: solved on the general path | CPU, s | Largest shift of a state, pu |
|---|--:|--:|--:|
| 1e-5 | 568 | 3.3 | 8e-4 |
| 1e-6 | 662 | 3.5 | A tenth of that, by proportion |
| **None, which is solved as 1e-7** | 666 | 3.6 | 8e-6, over 258 states |

The reactance had been chosen on single couplers, of which 3 in 60 left the fast path against 33. A list of faults opens several
switches at once, and those mostly left it anyway. So it bought a tenth of the time.

Two exact forms were dropped on paper. A pattern of its own for each such outage would put a second topology into every path and every stored state. A
reactance in series with its negative makes a ring of breakers singular, and looks like a series capacitor to the tests of the upper branch.

**What remains** is the error of any link of no impedance. A feeder of 900 MW near its nose moves by 1.5e-6 pu for each listed switch in
series, so it would take 70 of them in one path to pass the tolerance.

**Test.** `Switches.ListingThemAsOutagesChangesNoOtherState`.
