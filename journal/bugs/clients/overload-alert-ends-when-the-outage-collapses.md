# An alert ended when a neighbour's outage began to collapse

`overload-alert-ends-when-the-outage-collapses`, found by a model tester of studies and alarms.

**How it showed.** A critical overload alert ends, and alarms and causes read as secure, when the neighbour's outage behind it worsens into a
collapse.

**Cause.** Only own outages without a solution were counted, and an `unknown` alarm lasts one solution.

**Fix.** Any center's outage without a solution is a caution, with an alert of its own, and `causes` no longer ends on good news then. They were not
added to the list of causes: among hundreds of centers, far collapses would each get a notice.

**Cost and limits.** That alert is a warning, where the overload's was critical. That is no bug: a center's own outage without a solution
is a warning too. A collapse with a small margin in which this center's buses give way is critical, whoever owns the outage.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
