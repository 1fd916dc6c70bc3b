# A ring that a non-member feeds at both ends loses a half

`ring-fed-at-both-ends-loses-a-half`. A model that tested 0.9.0 found it.

**How it showed.** The outage of a line that carried 0.3 MW was published with 70 MW of lost load.

**Cause.** Each boundary is a unit of its own, so the halves count as two islands, of which only the main one survives.

**Fix.** Open. A part that keeps a feeding boundary would have to survive with a slack of its own, which outages cannot have yet.
Three ways were worked out from the code, and none was built.

| Way | Against |
|---|---|
| Solve each half as a target of its own | It is the right one. But states, findings and losses are stored and read once for each island, and the fast path drops a lesser part unasked |
| Close a link between the boundaries when the ring opens | Each half would be exact, but they would pool their ranges, so a small plant would again hide a blackout. It also fails between members |
| Call such an outage `undetermined` | It is no answer, and drops the violations of the half that is solved |

**Test.** `test_a_ring_that_a_non_member_feeds_at_both_ends_loses_nothing_when_it_opens`, marked as open.
