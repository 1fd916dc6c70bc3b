# A fallback with a memory

> How do 16 attempts find the legal states that the lottery and the relaxation found?

**Partly superseded** by [Pivoting from drawn limit states](../base-case/pivoting-from-drawn-limit-states.md).
Pivoting replaced the random switches.

## The problem

The first fallback was 16 random walks among limit states. It refused five base cases that a plain central solver
solves (2314749, 2127458, 4782, 100002446, 32000370), and gave a sixth a root 0.41 pu too low (4596). Base cases took up
to 646 exchanges, since each stuck curve spent 110.

## What was tried

The measure was 18 to 20 base cases and outages that some variant missed, and then all kept cases.

| Variant | Result |
|---|---|
| 192 walks in place of 16 | Five of the six, at twelve times the work. It showed that walks came in equal pairs, since two starts that were nearly the same had the same seed. |
| A seed for each attempt, and one shared list of the equations' solutions, leaving the least tried next | Five of the six with 16 attempts |
| The same, preferring solutions near 1 pu | A wrong guess. With a weight of 0.02 or 0.05 pu for each try it missed 9 or 7 of 18, against 4 with almost none. The way to a legal state leads through odd ones. Dropped. |
| More failures allowed (16, 32), or more Newton steps | Other cases missed, about as many. Such a gain is luck. |
| Skipping a switch that has been made before, once one exchange has shown where it leads | With no weight, 3 or 4 of 18 missed |
| Switching at the nearest miss, when the first limit states have no solution | Cured 2127458. After later failures too, it lost 2314749. |
| A flat start as a further start | No gain. Dropped. |
| Searching on past the first good root | The same roots, at 188 exchanges. Dropped. |

The last form missed none of the 18 for want of a root, with 8, 16 or 32 failures allowed. A base case that has no answer to
give without a root may fail 48 times, which uses up its budget. For undetermined outages that found nothing more.

Points are told apart by where Newton's step leads from them. A digest of the limit states would be exact, but would be one
more field between centers.

## Outages

| Fault | Cause | Cure |
|---|---|---|
| 11768218 branch-11, 0.019 pu from the connected state; 5081384 generator-9, a `shortfall` past a nose | A step of 0.04 pu passed over an S-bend at a kink in the slack | An unusual end is traced again in steps of 0.01 pu. The first root stays a candidate (12126630). Doing so for collapses too cured nothing, and lost 6818944. |
| 524934 branch-9, 0.70 pu low | The steep tangent at a nose excused a jump of 0.11 pu as a switchback | Refusing such jumps gave false collapses on steep curves (16390). They are taken, and their root competes with the search's. |
| 5016510 branch-15, 0.069 pu low | The determinant's sign outweighed 0.12 pu | It outweighs 0.03 pu |
| 6818944 branch-36, a false `shortfall` | From the nose, Newton's method leapt past the headroom | A jump to there is refused if the slack moves over twice as far as its tangent explains (refusing all gave 9915666 a false collapse), and half the attempts start from the base case |
| 8956 branch-6 and 5016510 generator-11, false collapses | A switchback with no series capacitor, in a batch too large to search | One brief attempt at every nose |

Neither a flat tangent nor a lack of sag tells a switchback from a collapse: of the 97 hard outages of
`most-outages-collapse`, 77 had tangents under 0.1 at their conductor. Searching where the voltages had not sagged took
11 CPU-s there, against 1. The brief attempt adds about 5 exchanges to a collapse, and 5% to the bytes.

## What remains

Branch-26 of 7820560 is `undetermined`. Its base solution is at 2 pu, and on the curve the two ends of a tie pass through
opposite phase, so that its X-node falls below 0.05 pu. Letting X-nodes fall further turned that into a false collapse.

Branch-13 of 4782 is a true collapse at 0.982 with a root beyond, which the full search finds and the brief attempt does not.
Searching in every batch whose outages times buses stay under 200 found it, and took `most-outages-collapse` from 32 to 86 MB.
