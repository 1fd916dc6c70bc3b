# An accepted study vanished

`confirmed-study-vanishes`. The history checker found it, with seeds 5401 and 6103.

**How it showed.** One replica was away when a study was ordered, and the other two were killed 0.4 s later. All three then gave 404.

**Cause.** An order was confirmed once a majority had it in memory. The replica that was away had never heard of it.

**Fix.** The order is a note of the store before it is confirmed, and each replica frees that note's value when the study has ended. A
replica that finds such a note and no study asks its siblings. If one has the study in memory, it goes on. Otherwise it ends as `interrupted`.

**Weighed.** The study could simply begin again from its note. But one that ends its replicas, as
[a relief did](relief-across-models-crashes-the-center.md), would then do so after every restart.

**What failed.** My first note had the whole order. The largest body that a study may have then took a replica to 1.7 GB, where
`test_the_largest_bodies` allows 1.4. So the changes are left out, and a replica gets them back from any sibling that still has them.

**Cost.** An order waits for one synced write at a majority, and needs room on their disks. Each study leaves one more small row.

**What remains.** Results are still in memory only. A study that had ended is gone once all its holders have stopped, since a second end would be worse.

**Tests.** `OneEnd.ComesThoughAllThatKnewTheOrderHaveRestarted` and `OneEnd.FreesTheRoomOfTheOrder`.
