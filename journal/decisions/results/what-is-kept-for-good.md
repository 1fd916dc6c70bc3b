# What is kept for good

> Which bytes of a snapshot must stay, and to how many bits?

**Partly superseded** by [Solutions were not in full precision](../../bugs/results/solutions-lost-digits.md).
Stored numbers are no longer rounded.

**Problem.** With the default retention only the outages' detail expires. The rest had never been measured apart. At
`7ef46f0` (0.3.0) the 42 replicas of `stitched-62k` kept 9.66 MB of each snapshot, which is 10 TB a year. The aim was
half of that, and at best a fifth. `python3 -m bench.kept` measures it, here over 12 snapshots.

It is now 3.27 MB, or 0.34. In whole blocks of ext4 it is 3.61 against 10.09.

| At each replica, kB after zstd | Before | After | Each change by itself |
|---|--:|--:|---|
| Readings | 33.5 | 15.1 | Lossless. A file's `12.4163` is 17 bits, and zstd left 46 of its double |
| Outages' keys | 24 | 0 | Random, but the same in every snapshot. They are a blob of their own, and the vault stores equal blobs once |
| Outages' rotations | 22 | 0 | Only a read of the detail needs them, so they expire with it |
| Outages' mismatches and flags | 17 | 3.3 | Columns, and 8 significant bits |
| Ties in the assessment | 23 | 11.7 | Columns, and flows of 32 significant bits |
| Ties again, in the area's results | 23 | 0 | Taken from the assessment on reading |
| Base voltages | 67 | 35.2 | Rounded by each bus's admittance, as steps from the bus before |
| Violations and limit states | 7 | 7 | Left alone |
| Rows | 5.5 | 5.3 | Left alone |

The blobs' totals were measured: 86.5 kB for the assessment and 96.5 for the results. Their division in the first column
is estimated from the raw sizes.

## Choices

| Question | Choice |
|---|---|
| Which coder? | Our own rANS on each number's length in bits. The ledger names the assessment's digest, and a repeated submission must give the same one, so the bytes may not depend on a library's version. |
| Pack in the disk layer, and keep every digest? | No. It would have to know the messages, could drop nothing, and would run at three replicas in place of one. |
| One grid for all voltages? | No. A bus behind 1e-6 pu needs 42 bits after the point, and most need 28 to 33. The bits beyond 28 are stored reversed, so that their number costs no field. |
| Round before the outages are solved, or at the seal? | At the seal. The proof that spares a sweep counts the base solution's mismatches against its tolerance. A read solves the true equations again, from a start that is 2e-9 away. `solve_study` audits the rounded state, and 150 random networks with islands had no fault. |
| A submission that was saved before the upgrade, and is sent again | Its digest would differ, and the client would get 409. So a conflict is tried once more in the old form. |

Sharing the roster broke the archive, which a test showed: it copied nothing that a newer snapshot also named, and was
then not whole by itself.

## What a fifth would take

That is 46 kB at each replica. The voltages, readings and rows alone are 56.

| Not built | Would save, kB | Why not |
|---|--:|---|
| Keep only the X-nodes and limit states, and solve the base case again on reading | 33, which gives 0.19 | A record kept for years would depend on every later solver. `verify` would check a state that it had just computed. The detail can afford that, since it lasts a day. |
| Any two of three replicas hold a whole blob | 36, which gives 0.18 | A write that two replicas confirm would not survive the loss of one, and a backup would not be whole. It would need a later pass that recodes. |
| Readings and voltages against the last snapshot's | About 12 | With a drift of 1% that spares 4 to 5 bits of each. One lost or expired blob would take a chain with it. |
