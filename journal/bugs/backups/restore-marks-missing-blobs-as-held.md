# `restore` left missing blobs marked as held

`restore-marks-missing-blobs-as-held`. A model tester of the operator's tools found it.

`restore` named a solution that it could not put back, yet the replica was healthy without it and vouched for it. Two new
disks later it was gone. The restored rows still called its blobs held.

The cause, the fix and its cost are those of [a lost archive](lost-archive-still-counted-as-held.md): a start now looks for
every file. That also covers folders that earlier versions restored.

**Test.** `LostBlobs.AStartIsNotHealthyUntilItHasCopiedWhatHasNoFile`.
