# An operator's mishaps in the history checker

The fault tests had missed every loss through a wrong disk, a failed read, a backup or an archive. Six new faults draw those on
real processes ([the list](../../../history/README.md#mishaps)). They are not among the defaults, so no existing run changes.

A passed-over disk needs a fork, and a real fork loses what the clients were told. So the other history is run on copies of all
disks, at ports that no client knows, with a retention limit that erases everything.

Seeds 1 and 2 kept every promise, and found no new bug. Each planted bug was run once, on a machine with three times more work than cores:

| Fault | Planted bug | Result |
|---|---|---|
| `foreign_disks` | `unnamed-folder-is-taken-for-own` | Caught |
| `passed_over_disks` | `store-hears-another-history` | Caught: 410 for published solutions |
| `read_errors` | `failed-read-of-a-blob-taken-for-damage` | Caught, by the replica's log |
| | `failed-read-of-rows-taken-for-damage` | Survived. The test of the real disk is its check |
| `lost_archives` | `healthy-without-its-archive` | Caught |
| `backups_at_any_moment` | `backup-leaves-out-what-its-replica-lacks` | Caught |
| `damage_after_a_checkpoint` | `mixed-pages-pass-the-check` | Not shown. The run failed with a late snapshot, which the load may explain. The test of the real disk is its check |

## The two that survived

`read_errors` fails every read from some count on. So the second look at the file fails at its header, which is no damage even to the planted bug.
`unreadable_page` fails the reads from one offset on: the file opens each time, and only its check fails. The planted bug then erases a center's models.

`damage_after_a_checkpoint` flips a bit anywhere, and most such mixtures fail SQLite's own check or equal a true state. `hidden_mixture_of_pages` replays the
log commit by commit, and picks one whose loss leaves sound pages with the rows of no moment. Every log of a few seconds had one. None of those
had lost an old row, so reading back shows nothing, and the check is that the replica sets the log aside. With the planted bug none of four did.

Both are a list of their own, so that the order of the other mishaps stays as it was.
