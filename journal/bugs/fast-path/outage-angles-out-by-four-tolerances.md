# Solved outages were four tolerances out at the far end of a long area

Bug `outage-angles-out-by-four-tolerances`, found by a model tester of the solver.

**How it showed.** In a long, thin network of 1,027 buses, 35 `solved` outages were up to 3.7e-4 pu from exact, nearly all
in angle, at the end far from the reference bus.

**Cause.** The ties' mismatches add up to an error of the slack. The owner weighed that error only by how far it turns
the reference bus, and only in one of its four estimates. Units at the end of a long path turn much further.

**Fix.** Each equivalent says how far a unit of slack moves the area's furthest bus, on either side of zero, rounded up to
a power of two. The largest of those now counts in all four places: the X-nodes' weights, the step that would close the
mismatches, that step with the outage's own factors, and how far the last exchange moved the voltages. The slope at the
reference bus, which crossed with 24 bits in every answer, is gone.

It is still an estimate at the base solution and no bound, like the others of its kind.

| | Before | After |
|---|---|---|
| That network: outages over 1e-4 pu, and the worst | 35, 3.7e-4 | 0, 7.2e-5 |
| Its batches | 53 exchanges, 0.139 MB | 57, 0.185 MB |
| The batches of `stitched-62k`, second snapshot | 121 exchanges, 9.442 MB | 121, 9.443 MB |

**Test.** `SlackError.DoesNotShowAtTheFarEndOfALongArea`. With the new field taken as zero, its four outages are over 3e-4 pu out.
