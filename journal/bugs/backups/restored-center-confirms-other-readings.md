# A restored center confirmed other readings for a published ID

`restored-center-confirms-other-readings`, found by a model tester of the core's protocols.

After all replicas of a center were restored, other readings for an ID that had been published since got 200, and the
readings that were solved then got 409. The store judged by its own record, which the backups lacked.

The ledger names each center's submission in `published`, so a submission is now compared with that first. An ID that
was published before the center joined gets 409 too. It costs one look-up of a row.

The submissions that an `incomplete` names are not used. They need not have been confirmed, so after a lost disk a
confirmed rival could get a false 409; and such an ID never reads as solved.

Test: `test_a_restored_center_refuses_other_readings_for_an_id_that_was_published_since` in `tests/cluster/test_restore.py`.
