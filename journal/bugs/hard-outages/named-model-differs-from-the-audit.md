# A named model differs from the audit

`named-model-differs-from-the-audit`, found by run 7 of the project's audit, in 7 of 3,000 named models. It is open, and older than the cures of run 6.

| Seed | Case | Fault |
|--:|---|---|
| 947000042 | `branch-59`, settled | A node is 0.015 pu out |
| 947000115 | `generator-21` | A node is 0.023 pu out |
| 947001739 | `branch-27` and `busbar-56`, settled | A node is 4e-4 pu and 0.004 rad out |
| 947000248 | `busbar-29` | `shortfall`, but `collapse` in one area |
| 947002347 | `bus-row-7`, settled | The same |
| 947000503 | `branch-18` | `collapse`, but `shortfall` in one area |
| 947002384 | The base case | Solved, but `diverged` in one area |

**Cause.** Not traced, and there may be several. In the first three the audit may be the one that is wrong, as it was in both named faults of run 6, or each may have another legal state.
They were found after the last fixes, and no cure was tried.

**Test.** `test_a_named_model_has_the_states_and_reasons_of_a_central_solve`, which is expected to fail.
