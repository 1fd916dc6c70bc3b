# Checking and copying stored data

> What can `verify` catch, and is a live backup safe?

An operator must be able to check a solution without trusting the program that made it, and to copy a replica without
stopping it. Times are from a 32-core machine with a load average of 60 to 100.

## What `verify` trusts

Digests catch damage, but not someone who can write the folder: a test changes one voltage, then mends the blob's name,
the seal, the record, every checksum and the whole chain. Two things still catch that. The AC equations, written apart
from the solver's, fail for a change of 1e-3 pu. A change of 1e-9 pu is far inside their tolerance, and only another
center's digest shows it. Hence `--digest`.

The equations are applied to the same stand-alone case that `export --matpower` writes, so each check of a solution also
checks the export. The states after outages are not stored in full: the solver rebuilds them, and the equations judge
what it gives.

## A wrong answer that it turned up

`verify` needed the physics, and the only source was the present `federation.toml`. Replicas read old solutions the same
way. After an amendment from shared slack to the reference bus, solution 1 came back with a `slack_mw` of 0. Forbidding
such amendments would have been shorter, but the seal can record the rules in two flags.

## Its cost

| `verify`, 100 outages | 9,584 buses | 82,493 buses |
|---|---|---|
| Each outage prepares the base case anew, one thread | 3.4 s | 161 s |
| The base case prepared once, on threads | 0.77 s on 6 | 17 s on 16, with 103 s of CPU (one run) |

Every other command took under 1.5 s at the larger size. The guess was that preparing the base case was nearly all of the
cost. It was about a third at most: rebuilding one state still takes a second of CPU there, and threads gave the rest.

## Backup

Copying the folder of a running replica can tear the database. A backup takes the rows first, with SQLite's
`VACUUM INTO`, and the blobs after. Blobs never change, so each that the rows name is copied or has been erased since. No
new recovery path was needed, since every start already treats its disk as possibly old. A sibling's backup is refused,
because it would count that sibling's votes twice.

That reasoning had a hole. A start treats its disk as old, but past the grace it lets a majority of disks that have served
speak for a silent sibling. Take a write on replicas 0 and 1 alone, restore 0 and stop 1: after the grace, 0 and 2 served
without it. The manual covered for this with "restore with the others running". No replica can notice a disk that went
back, but `restore` knows, so it now clears the two flags that tell a used disk from an empty one. Both states already
arose in the simulator, from a crash while catching up.

A copy was drafted beside its destination and renamed onto it, which a mount point refuses, and a data folder is often
one. Into a folder that exists it is now drafted inside, under the replica's own lock, and moved up piece by piece: blobs,
rows, and last the `format` file. Stopped before the rows, it is an empty disk; stopped before `format`, it is no backup.

"Each blob is copied or has been erased since" was wrong too. The copy walked the folder, so it could not miss
what was not there: with 14 blobs deleted it copied none, and exited 0. It now walks the records, and the ledger too,
since a replica can know of a solution before it has that solution's record. Three ways to treat a blob that is absent:

| Way | Result |
|---|---|
| Fail at once | A replica that is a moment behind its siblings, or that has just expired a detail, would fail at random |
| Start over with new rows | Copying a year's rows may take longer than a cycle, and a detail expires in each |
| **Keep the rows, and look at the present ones for 10 s** | The blob arrives, or its record has expired, or the backup fails |

A center that was once restored from backups lacks some solutions for ever, and could never be backed up again. Hence
`--allow-incomplete`, which takes a number, so that a nightly job still fails at the next loss.

## Fuzzing

libFuzzer with the address and undefined-behaviour sanitizers, and the rule that accepted input survives being written
and read again, found nothing: 1.9 million cases, 0.8 million snapshots and 1.9 million outage lists in 7 minutes each,
and 0.8 million URL queries in 2.

Version 0.9.0 (2a24da06) had three minutes for each of eleven parsers on a busy machine, from seed 90123: 2.5 million inputs, and no failure. No seed had a relief or a shared study,
and nothing fed the reader of acknowledgements, so those were added. Most mutations of a request are no longer JSON: 109 of the 526 inputs that were kept got as far as a study's members. So each of the two readers
also got 8,000 sound objects with odd values. The importer took 2,700 damaged files (seed 90121), and 600 with `--area` (90122), without a failure. CGMES was not among them,
and of the replica's settings only those that siblings inherit are fuzzed.
