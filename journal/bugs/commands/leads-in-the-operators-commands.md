# Leads in the operator's commands

A model tester of the operator's tools saw the first three once, and read the others in the code. The tests are in
`tests/cli/test_operators_commands.py`, but for the lock's, which is in `tests/store/file_disk_test.cpp`.

| How it showed | Cause | Fix |
|---|---|---|
| With `http = "0.0.0.0:PORT"`, `up`, `status` and `from_folder` failed on the certificate's name | Only `backup` knew to call the charter's host | All do, by one rule |
| `verify --data` with no ID failed on a sound archive, and on a backup with no solution of this center | It took the ledger's last solution, which an archive never has | It takes the newest that the folder is meant to hold. A backup with none is still checked whole |
| `backup` and `verify` failed on a stopped folder on a read-only mount | SQLite must create its log's index, and a clean stop removes that | A database with no log on a read-only mount is opened as immutable. With a log that would skip commits, so it is not done |
| `archive`, given a copy of the settings, moved solutions to where the replica did not look | The link is named after the settings file | A replica notes its settings in `started-with` in its data folder, and the commands use that file's link |
| A replica could fail to start while `backup` probed its lock | The probe holds the lock for a moment | A start tries for 0.5 s |
| `approve` waited 30 s at a paused replica | Its one call may rightly take long | It asks for health first, for 3 s |

Left as it is: cards have no DC lines, so `federate` passes ends that disagree. Nothing wrong is published, since the first snapshot is
refused as `tie_disagreement` and names the line. Older programs would refuse a card with more in it. The guide now says so.
