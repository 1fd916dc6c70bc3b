# A neighbour can read off a private limit on a tie

`private-tie-limit-is-read-off`. A model tester of the guards found it.

**How it showed.** 22 studies found it to six digits from `overloaded_ties`, and a notice gave it as the flow over the
loading.

**Cause.** Whether a tie is overloaded is public, and so is its flow.

**Fix.** A notice has no figure for an outage that overloads a tie. Such outages stand in the order of their keys, since
a place between two other loadings would bracket the limit too. Rounding fails as well: many notices find the step.

**What remains, and why.** `overloaded_ties` must name every tie with a listed violation, and the tie's flow is public.
So the answer at a flow F is whether the limit is below F. Two limits give other answers at any flow between them, and a
neighbour can choose the flow by its own load, in studies or in live snapshots. Only a false answer about an overload
would end that. `docs/named-models.md` and `docs/privacy.md` say so.

**Test.** `tests/privacy/test_private_tie_limits.py`. That of the studies is expected to fail.
