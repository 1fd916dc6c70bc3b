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

## Version 0.9.0

A model that wrote none of it built 2a24da06 with the address and undefined-behaviour sanitizers, partly at `-O1`. The reader of acknowledgements had been moved to
a file of its own. The machine's load was 100 to 300, so time allowed only a sample. That program defines no `operator new`, so its own heap hides
nothing. Highway pads a `LaneArray`, though, so a small overrun of one may not show.

| Run | Result |
|---|---|
| All 316 C++ tests of the API, algebra, grid and node | Two seeds of `AlarmStorm` [leaked at a stop](../../bugs/clients/waiting-reads-leak-at-a-stop.md#again-in-the-desk) |
| 92 of the 1,057 tests of the solver and of malformed messages, drawn at random | Three reports from Eigen, as below. Two ran out of time |
| 132 tests of studies, 3 of rounds | No report |
| 204 Python tests: constraints, alarms, reliefs, shared studies, estimates, detours, two sites, hubs, every route at once, the main job, two of upgrades | No report. Four failed: one lacked a program that was not yet linked, and the others were not traced. All four pass on a plain build |
| After the cures: the API's 66 C++ tests, 32 Python tests of constraints, 101 kept cases, 19 named random networks | No report. 11 kept cases ran out of their 60 s |

**Eigen freed a block in another way than it had taken it.** Most files use Eigen with `EIGEN_DONT_VECTORIZE`, and `correction.cpp` and `opposed_plants.cpp` do not. The linker mixes
their templates. In a plain build both settings use `malloc` and `free`, so no release was affected. Under the address sanitizer the vectorised one aligns blocks by hand, and read
8 bytes before a block of the other's. Those two files now take `malloc`'s blocks there too, which leaves the plain program as it was. One setting for all files would be the better cure, and is needed before any
build for AVX. It may change the last bits of results, so it was not made at a release. `solve_study --kept` of `limits-settle-only-by-relaxing/2204412.m` showed the report, and no longer does.

**Not run.** The thread sanitizer, whose build did not finish, so it has seen nothing of this version. The tests of the ledger, store, privacy and synthesis, nearly all of rounds, the importer's,
most of upgrades, and the Python tests with delegates. Tests of an upgrade copy the program, which is about 1 GB when sanitized, and nearly filled the disk.

**On two cores,** with a plain build of that commit on the same busy machine, 113 C++ tests and 287 Python tests ended as expected. They include every test that is new since c495293e, but not all
whose helpers changed.
