# A stray disk erased its siblings' solutions

`stray-disk-poisons-its-siblings`, found by model testers of the operator's tools and of the core's protocols. This is
the main entry for six bugs with one root: nothing said whose a disk was, or which history its facts belonged to.

## How it showed

One replica was started on a rehearsal's data folder. It stopped itself within a second, as promised. By then its
siblings had read its log of changes: all six published solutions gave 410 at all three replicas, the next IDs got 409,
the center had a foreign model, and its read position lay beyond the ledger's end.

## Cause

Records merge in any order because "facts stay true". They are true of one history of one center only. The store's
messages named neither, and only the stray's own ledger ever shut it up, after a race that it usually lost.

## The fix

| Part | Rule | Where |
|---|---|---|
| Owner | The file `replica-of` names the replica, a fingerprint of the center key, and the founders. Another replica refuses the folder before it opens it | `node/folder_owner` |
| Folders without that file | Models and submissions are salted with the center key, so the content tells. If none can be read, the ledger's `model_registered` may | The same |
| History | Each message of the store names the end of its sender's ledger, and counts once the receiver's ledger has that entry | `node/history_check` |
| Entries and charter | A replica hands out entries, and saves a charter, only once others have corroborated its history | `ledger/forks`, `node/charter_file` |
| Expiry | Only a run with a seat in the ledger asks for one | `store/expiry` |

The last closes a way that no script had shown. A copy of a whole center that runs apart, with tight limits, expires
solutions without ever writing to its ledger. Its disk would then pass every check of history. With a seat required, a
disk that carries an expiry either has it from a majority in this history, or has another history.

## Options that were weighed, and not built

| Option | Why not |
|---|---|
| Begin the chain with the founding charter's digest | Released ledgers begin with the empty digest. It does nothing for a passed-over disk, and copies of a founding file may differ in their addresses |
| Compare once for each boot of a sibling | A replica that was paused through an override keeps its boot, and was of this history when it was compared |
| Drop what comes from a sibling that is ahead | Siblings learn each entry a moment apart, so reads would often pay a retry of 50 ms. Such messages wait instead, and the entry is fetched from their sender |
| Take an expiry only once two siblings report it | A replica that starts beside one sibling would want blobs that are gone, and wait for ever. So one sibling still passes an expiry on, but only one that a majority agreed in this history |
| Keep the owner in `rows.db` | It could be read only after the folder had been opened, and so changed |

`replica-of` has a checksum. A damaged one counts as missing, since damage must need no operator. The storage format
stays 2: an older program ignores the file.

## Cost

About 38 bytes in each message of the store. An empty replica copies the ledger before the store's records, and no longer
beside them. A replica whose ledger cannot advance, after 2,000 entries on a full disk, hears no replies from its
siblings. After a restart nothing expires until the ledger is in reach. Each start reads one model more.

## Tests

- `StrayDisk.*` in `tests/round`: foreign and passed-over disks, shorter and longer than the true history.
- `RandomFaults.WithStrayDisksBreakNoPromise` draws both kinds among all other faults. A passed-over disk comes from a
  twin of the world with the same seed, which has gone another way.
- `tests/cluster/test_stray_disks.py`, with and without `replica-of`.
- `Retention.NothingExpiresInARunThatHasNoSeatInTheLedger`.
