# A listed breaker moved a remote share

> Cured for unrated breakers. Behind a rated one it is open.

Bugs `listed-breaker-moves-a-remote-share` and `rated-breaker-moves-a-remote-share`.

**How it showed.** Two plants held one remote bus. One had an unlimited unit, and a small one behind a breaker. Listing that
breaker took a bus of the base case from 1.127 to 1.102 pu, and its violation went.

**Cause.** Each piece of a plant is a member of the group, and makes its key times the level, cut off at its limits. With a finite
range all pieces reach their limits together. With an endless one the small piece stops first, and the rest of its share goes
to all plants, where it should stay in its own.

| Option | Result |
|---|---|
| Other keys and offsets | None can work. The large piece needs one slope before the small one stops, and another after |
| Two levels of sharing | Exact, but the Jacobian, the lanes and three bounds each have the rule. Not built |
| One piece makes the reactive power of all, within their summed limits | Exact but for the flow in the switches between them. Chosen |

**Fix.** Pieces that unrated switches join have one *host*. The others stay members with no range, so an outage that opens the
breaker only changes the members' figures, and stays in the lanes. Reports still give each unit its own output.

**What is left.** A rated breaker's flow is judged, so its two sides must keep their own outputs, and the fault remains there. So it
does for a DC terminal behind a listed breaker. Both need the second option.

**Tests.** `tests/solver/test_longer_outage_lists.py`.
