# A passed-over disk displaced a submission that was published later

`passed-over-disk-with-the-same-ledger`, found by a model tester of the store's fixes.

`recover --accept-loss` in one center passed over the only disk with a confirmed submission. The ID was sent again with
another time, and published. The disk came back, and its ledger was a prefix of the others', so nothing stopped it.
Replicas that were emptied later heard it first, and kept its value. After two replacements nobody had the published
submission, and `backup` still succeeded.

Of two confirmed values, a record kept the first. Now the one that the ledger names wins, whenever a sibling's record
brings it. A replica [takes a sibling's message](stray-disk-poisons-its-siblings.md) only once its ledger is as long, so
it knows of the publication by then. The event is `submission_overruled`. `backup` and `verify` merged the ledger's
facts by the same rule, and now demand the submission that it names.

Storing the published digest in every record would have done too, at the price of a larger record for every snapshot.
Asking the ledger costs nothing unless two values meet.

What remains: the passed-over replica does not stop, and for an ID that is not published the two values stay side by
side. A center that this has already harmed is not mended, but its backups now fail.

Tests: `Witnessed.ADiskThatWasPassedOverGivesWayToThePublishedSubmission`, and
`test_a_backup_that_would_not_be_whole_fails[confirm_another_submission]`.
