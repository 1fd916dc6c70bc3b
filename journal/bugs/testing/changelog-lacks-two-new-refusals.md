# The changelog lacked two new refusals

`changelog-lacks-two-new-refusals`. A model tester of the clients found it.

**How it showed.** 0.4.0 took an outage list with spaces after its commas and different remarks after one id, and a model without the `reference_rank` of the one
before. Both are now refused, and the changelog gave no step.

**Cause.** The rules were written only into the page on formats. Each keeps a wrong model out: two outages merged into one, or a file that was cut off.

**Fix.** The changelog has both, with what to do. The program is unchanged, so there is no new test.
