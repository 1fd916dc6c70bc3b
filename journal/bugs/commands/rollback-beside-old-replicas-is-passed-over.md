# A rollback beside an earlier release's replicas was passed over

`rollback-beside-old-replicas-is-passed-over`. A model tester of the store's fixes found it. It is what was left of [rollback-at-an-upgrade-is-passed-over](rollback-at-an-upgrade-is-passed-over.md).

**How it showed.** The earlier release ran `up` with A, and then with B. `model.m` was put back to A, and the new `up` ran while the old replicas still did. B stayed in force, also after their upgrade.

**Cause.** Those replicas give no ranks, so all counted as 0, and the note recorded the files as dealt with. That 0 in the note also hid a rollback that was made after the upgrade.

**Fix.** Without ranks, the order of `model_versions` shows a rollback. The old replicas cannot carry it out, so `up` says so and leaves its note as it was. A note with no rank takes that of its version.

**Cost.** None.

**Test.** `test_an_up_beside_old_replicas_hides_no_rollback_from_the_next`, with a proxy in place of the old release. Both cases failed without the fix. The tester's sequences hold with the real one.
