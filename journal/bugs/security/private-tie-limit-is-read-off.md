# A neighbour can read off a private limit on a tie

`private-tie-limit-is-read-off`. A model tester of the guards found it.

**How it showed.** 22 studies found it to six digits from `overloaded_ties`, and a notice gave it as the flow over the
loading.

**Cause.** Whether a tie is overloaded is public, and so is its flow.

**Fix.** A notice has no figure for an outage that overloads a tie. Such outages stand in the order of their keys, since
a place between two other loadings would bracket the limit too. Rounding fails as well: many notices find the step.

**The studies.** We had held that only a false answer about an overload could end those. It takes only a smaller claim. In another
center's study, an area tells of a tie by its public limit alone (`Physics::tells_end_limits`), and the study's `scope` says so. The
finding stays at its owner, who sees it if the study is shared.

**What remains.** A solution's `overloaded_ties` names every tie with a listed violation, and so does an automatic estimate's. A
neighbour can choose the flow there by its own readings, one snapshot at a time. `docs/privacy.md` says so.

**Test.** `tests/privacy/test_private_tie_limits.py`.
