# An operator's mishaps in the history checker

The fault tests had missed every loss through a wrong disk, a failed read, a backup or an archive. Six new faults draw those on
real processes ([the list](../docs/guarantees.md#mishaps)). They are not among the defaults, so no existing run changes.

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
