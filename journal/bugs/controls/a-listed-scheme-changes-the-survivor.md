# A listed scheme changed the survivor on one path only

**How it showed.** The audit of named models faulted seed 973000130: after `branch-53`, 12.0 MW survived and 13.5 MW went dark.
With `--no-lanes` it passed, so the answer depended on the path.

**Cause.** An owner lets an outage into the lanes if the part that it cuts off has less load than the rest of its area. It weighed the
base case's loads, though a scheme that the outage lists acts at once, and here shed 30% of the part that led. Outages that need a
survey had this cure already, but not those for which the owner vouches alone.

**Fix.** The owner keeps the lead in watts. If the scheme's changes of load could use it up, the outage takes the general path. Sending
every such outage there would be simpler, but a `.con` list has a scheme for each statement that sheds or moves load.

**Test.** `test_a_listed_scheme_counts_in_which_part_survives`.
