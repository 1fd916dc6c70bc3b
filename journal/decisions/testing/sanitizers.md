# Runs under the sanitizers

A model that wrote none of version 0.5.0's fixes built the program alone at 922b583, with `-O1` and the flags of `make sanitize`. The machine
was busy with others' work. The unit tests were not run under a sanitizer, and later commits were not in these builds, but for the two fixes below.

`tests/cluster/test_every_route_at_once.py` was written for this. Eight threads call every route while snapshots are published, and a replica is
killed, stopped and started. The long form has 16 threads and 58 snapshots, with 12 restarts.

| Sanitizer | Run | Result |
|---|---|---|
| Thread | Every route | Two reports of protobuf's `UnknownFieldSet::default_instance`. It is the false alarm that was suppressed already, but its stack was no longer known, so the read is now named too. |
| Thread | Its long form, before and after the fixes | No report |
| Thread | 116 cluster tests: restore, archive, stray disks, joining, amendments under load, the charter's file, monitoring, HTTP, retired keys, a crowded server, full disks, registration | No report. Two failed: [a blob took the reserve](../../bugs/storage/a-blob-takes-the-reserve.md), and a test erased a folder that was not there yet. |
| Address, undefined | The long form, and 72 cluster tests: released data, restore, archive, stray disks, joining, reports | [A leak at a stop](../../bugs/clients/waiting-reads-leak-at-a-stop.md), and nothing else. Three failed: two because the program was linked again under them, and one was newer than the build. |
| Address, undefined | 38 snapshots of the long form, after the fixes | No report. The leak had shown at four stops before. |

Of those three, the archive's test passed afterwards under the sanitizer, and the newer one on a plain build. `test_the_history_checker_passes_through_every_change` was not run
again, so it has passed only under the thread sanitizer.

**Not explained.** The very first run of the new test, on a build with uncommitted changes, was still in one of its waits after 100 s, and its logs were lost.
Some 50 later runs passed.
