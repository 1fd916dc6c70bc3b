# A ring that a non-member feeds at both ends loses a half

`ring-fed-at-both-ends-loses-a-half`. A model that tested 0.9.0 found it.

**How it showed.** The outage of a line that carried 0.3 MW was published with 70 MW of lost load.

**Cause.** Each boundary is a unit of its own, so the halves count as two islands, of which only the main one survives.

**Fix.** Open. A part that keeps a feeding boundary would have to survive with a slack of its own, which outages cannot have yet.

**Test.** `test_a_ring_that_a_non_member_feeds_at_both_ends_loses_nothing_when_it_opens`, marked as open.
