# Upgrade hides a published violation

A model tester of the named models found `upgrade-hides-a-published-violation`. An upgraded replica dropped a low
voltage that its siblings of 0.7.0 listed. The cure of `listing-a-breaker-loosens-a-voltage-limit` had caused it.

**Cause.** `by_true_buses` read old solutions by the new rules, on the wrong guess that this could only mend them. Those
solutions do not list a scheme that only trips, so its switch counted as closed.

**Fix.** A solution by the rules of 0.7.0 is merged as that release did it.

**Test.** `tests/cluster/test_named_models_through_an_upgrade.py`.
