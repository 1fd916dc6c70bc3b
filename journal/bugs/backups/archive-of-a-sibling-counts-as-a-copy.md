# A sibling's archive counted as a replica's own copy

Bug `archive-of-a-sibling-counts-as-a-copy`, a model tester's lead on the store, which a model helper reproduced.

**How it showed.** Two machines were replaced, one after the other, and each got the third replica's archive mounted at its own path. Both became healthy, and copied no old solution.
When the third was lost, so were those solutions. Only one replica had been behind at a time, and nothing had warned.

**Cause.** `archive` compares the name in `archive-of`. The replica only looked that the file was there, and `restore` not even that.

**Fix.** With another name there, the replica's own archive is out of reach, which `status` and the alert tell, and the log says whose is in its place. A blob that is found there is still
served, but is neither counted as held nor vouched for. An empty disk makes its own copy, and `restore` leaves nothing out.

**Dropped on paper.** To read nothing from such an archive would have made three swapped mounts, which lose nothing, refuse every old solution. To treat the own archive as lost would fill the data disk.

**Cost.** One more small read for each blob from the archive. A damaged `archive-of` now raises the alert, as does a copy of a sibling's archive; `archive` refused both before.

**Test.** `tests/cli/test_backups_and_archives.py`, all three cases of which failed, and `RealFaults.ABlobInTheArchiveOfAnotherIsReadButIsNoCopy`.
