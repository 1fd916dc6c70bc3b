# A disk that fills

> How many days are left, and where do old solutions go?

Nothing published is erased by default, and siblings store the same bytes. So a 100 GB disk fills in about 100 days, at
all of a center's replicas together, and then no center publishes. There was a warning at 95%, an alert a day ahead, and
no way to make room but to erase. A replica that was restarted on its full disk gave exit code 2, which systemd takes as
final.

## Where old solutions go

| Option | Copies afterwards | Reading | What it needs |
|---|---|---|---|
| Export once, then expire at the center | One | Offline only; the API gives 410 | An admin call by which one machine erases a center's history, and a second way to render answers |
| Put the whole data folder on large, slow storage | Three | As before | Every snapshot waits for that storage's syncs |
| **Each replica has a second folder, which it only reads** | Three | As before | No message, no row and no restart |

The first was not built, since it would have broken P2 by the very command that the alert
recommends. Blobs are named by their content and never change, so moving one is a copy and an unlink, and a reader that
looks in the data folder first cannot miss it.

`experiments/storage/archive_cost.py`, with 300 solutions of a 13,000-bus study in three centers, on a busy 32-core
machine. The archive was on the same disk, so these are the program's costs and not a share's:

| | Three runs |
|---|---|
| `archive`, from 65 MB to 7 MB | 0.76 to 0.88 s |
| Median read of an area, before; after | 6.0 to 7.3 ms; 6.7 to 7.0 ms |
| `backup` of 0.3.0; of today | 0.28 to 0.50 s; 0.28 to 0.32 s |

The simple form, a second path to try, has four faults. They were found by reading, and each now has a test:

1. An unmounted archive looks like a million lost blobs. The replica would have copied them all back from its siblings,
   and filled the disk. So a read now has a third result, out of reach, which repairs nothing and is reported.
2. That in turn hid damage in the data folder, whose file is set aside and then merely absent. The first read now says
   which it was.
3. A share that hangs would have taken the eight threads that also write new blobs. If siblings use one file server,
   that stops the federation. The archive has its own threads, and nobody waits for them over 5 s, not even at a stop.
   The test puts named pipes in place of the blobs.
4. A link inside the data folder is lost with it, and the new disk would take the whole history. The link lies beside
   the settings, and a blob that is found in the archive counts as held.

The command first failed exactly where it is needed. SQLite cannot even read a database in WAL mode on a full disk,
unless a running replica has already made the index file. `readonly_shm=1` keeps that index in memory.

## The days left

The store's own count of bytes is known at once, but is taken before compression, and sees neither the rows nor a
sibling on the same disk. So the forecast follows the file system's free room, sampled at each snapshot. Three ways to
get a pace from a day's samples, computed for a disk that loses 1 GB a day and has one sudden change at noon:

| Days left | True | First to last sample | Least squares | **Median of seven spans** |
|---|--:|--:|--:|--:|
| An archiving frees 30 GB | 79 | never | never | 79 |
| Somebody copies in 20 GB | 29 | 1.4 | 0.9 | 29 |

Least squares is what the old alert used. The median is slower to see a real change of pace, by up to 14 hours, which
the warning at 95% has to cover. A replay publishes hundreds of times faster than a control room, so `status` warns only
of a time that is under a hundred times as long as it has watched. It shows the figure in any case.

One real run had a center's three replicas share a disk of 90 MB, with four snapshots a second until it was full, at the
463rd:

| After snapshot | 2 | 10 | 50 | 232 | 416 |
|---|--:|--:|--:|--:|--:|
| Seconds left, as told | 69 | 75 | 42 | 57.0 | 11.6 |
| As it turned out | 115 | 113 | 103 | 57.5 | 11.5 |

It errs early at first, probably while the write-ahead logs grow to their size. After `archive` on the full disk, with
no restart, the next snapshot was published and solution 1 was served by all three.

## Left open

- The rows stay in the data folder: 6 GB a year at 14 centers.
- A new machine without an archive copies the whole history into its data folder.
- Every backup is a full one, with the archive in it.
