# A listed breaker moved a remote share

Bugs `listed-breaker-moves-a-remote-share` and `rated-breaker-moves-a-remote-share`.

**How it showed.** Two plants held one remote bus. One had an unlimited unit, and a small one behind a breaker. Listing that
breaker took a bus of the base case from 1.127 to 1.102 pu, and its violation went.

**Cause.** Each piece of a plant is a member of the group, and makes its key times the level, cut off at its limits. With a finite
range all pieces reach their limits together. With an endless one the small piece stops first, and the rest of its share goes
to all plants, where it should stay in its own.

| Option | Result |
|---|---|
| Other keys and offsets | None can work. The large piece needs one slope before the small one stops, and another after |
| Two levels of sharing | Exact. It was put off, since the Jacobian, the lanes and three bounds each seemed to have the rule. Built later |
| One piece makes the reactive power of all, within their summed limits | Exact but for the flow in the switches between them. Chosen |

**Fix.** Pieces that unrated switches join have one *host*. The others stay members with no range, so an outage that opens the
breaker only changes the members' figures, and stays in the lanes. Reports still give each unit its own output.

**Behind a rated breaker** the flow is judged, so its two sides must keep their own outputs, as must a DC terminal behind a listed breaker.
That needs the second option, and the guess of its cost was wrong. Every path reads only `share_out`, for each member's output and slope, and `bends_of`, for
where those slopes end. So both levels fit in `sharing.cpp`: the plant shares as one member, and its pieces share what that makes by the same function.
No kernel or bound changed. A group with one plant keeps the single level, which is the same there.

- A compensator among the pieces passes a change of its voltage to its siblings, which the bounds' one push cannot say. Such a group has no straight
  range, so its area is always evaluated.
- Hosts stay, though the outputs no longer need them. A piece is cut off as a whole, so without them listing an unrated breaker would move a rated one's flow.
- Two further members on the large piece's bus would give its two slopes in one level. But the lanes and the totals take one member for each bus. Only reasoned.

**Tests.** `tests/solver/test_longer_outage_lists.py`, and `tests/solver/sharing_test.cpp`.
