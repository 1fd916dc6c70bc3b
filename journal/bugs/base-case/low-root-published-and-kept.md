# One rule for accepting a root

Bug `low-root-published-and-kept`, found by a model tester of the solver. This entry has the cause and cure that it shares with
[`low-root-with-every-plant-at-qmax`](low-root-with-every-plant-at-qmax.md),
[`minor-island-published-on-the-lower-branch`](minor-island-published-on-the-lower-branch.md),
[`last-regulating-unit-lost`](../hard-outages/last-regulating-unit-lost.md) and [`sound-snapshots-refused-for-ever`](sound-snapshots-refused-for-ever.md).

## How it showed

case1888rte in four centers got one wrong tap reading. Every later snapshot had the first readings again, and was published with a
bus at 0.12 pu for 0.97.

## The cause

The test of the branch only decided whether to go on searching. When the search ended, the best root was published, also one that had
failed. It then became the next start, from which Newton's method found it again at once.

Reading the code showed more holes in the test itself:

- It passed if no plant held a voltage, since the setpoints then move nothing.
- An island within one area was never tested, and neither was any outage.
- Each area tested itself as if its X-nodes rose exactly as far as the setpoints, so the result depended on the borders.

## The fix

`upper_branch.cpp` gives every root of the general path a standing, and nothing on the lower branch is published, so nothing
there becomes a start. The conductor solves for the X-nodes' true rise, and one more exchange has each area test its buses against it.
Where no voltage is held, reactive power is injected in place of the setpoints' rise.

The last solution now decides only if a sound root lies within 0.02 pu of it. After any larger change the search starts from the model
and from no load, as in a first snapshot, and comes back to the last solution only if those fail.

## What failed on the way

| Tried | Why it was dropped |
|---|---|
| The extra exchange only where an area's own test and the X-nodes disagreed | The kept cases 170098126 and 311718 passed both, and fall by 0.6 in the exact test |
| Any fall of 0.05 means the lower branch, as before | Now that the test refuses, it must not be wrong the other way. In 5025708 a bus beside a series capacitor falls by 10 while its neighbour rises by 71; the lower twin has -70 and 12. A fall is now measured against the greatest rise |
| Testing the X-nodes too | The middle of a tie whose ends are in opposition is at 0.1 pu and falls (7820560). It is no bus |
| Refusing every root at which a bus falls | Three outages of `strained-62k` and one of `europe-13k` became `undetermined`. Each leaves loads with large capacitors behind a weak line, at 0.67 to 0.76 pu, and they fall by 1.4 to 2.1. Every central solver gives that state. Newton's method comes back to it from 2 pu, and for two of them from 6 pu; the only other root seen was at 2.76 pu. So a root that falls is now first lifted toward its upper twin, and counts as a last resort if it comes back from far above |
| Taking any root that comes back for one with no twin | In seed 92000056 a bus falls by 4.5, and limits leave no legal state across its nose. So steep a fall now rules that out |
| Always starting from the model | Built [later](earlier-snapshot-still-chooses-the-root.md). It makes history irrelevant, but a flat model would cost dozens of exchanges in every snapshot |

## Cost

One exchange more for each base case and each solved hard outage. A snapshot that moves some voltage by over 0.02 pu solves its base case twice:
10 exchanges for 4 in `stitched-62k`, and 0.2 CPU-s more. An outage may send 10 MB in place of 4.7.

## Tests

`tests/solver/upper_branch_test.cpp`: `NetworkOfAnySize.*`, and `ShockedPublicCase.ReturnsToItsFirstResults`, which shocks public cases
and sends their first readings again. The audit now tests the branch of every state with the oracle's own Jacobian, and no longer
demands a root that fails.
