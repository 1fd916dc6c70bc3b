# Catching up inside a center

> How does a replica return on an old, empty or damaged disk?

**Partly superseded** by [No wait ends in a guess](../ledger/no-wait-ends-in-a-guess.md).
A start no longer goes on without a silent replica after a grace.

**Problem.** A replica may start with an old, empty or damaged disk and cannot tell. It must not vote against what it
once acknowledged, and a write held by two of three must survive one loss now and another later. History is unbounded,
and a normal restart should not read it from the siblings.

## Decisions

These were settled by argument and then tested. The alternatives were not built.

- **One record per ID, merged in any order, with a log of changes.** A sibling's cursor names the boot and length of
  the log that it read. If the disk no longer has that much of that boot, it went back, and reading starts over. One
  mechanism serves the start, repair and the spread of expiry. Hash trees over ID ranges would need no cursor, but
  cost more rows per write. A restart behind 300 snapshots moves fewer than 10 records.
- **A fence instead of "the writer stores first".** Storing first puts two syncs in a row on every write. Instead the
  writer asks all replicas at once, and a starting replica's first poll voids its earlier acknowledgements in every
  unfinished write. Its second poll finds the finished ones. A writer too silent to be fenced has timed out by then,
  because a call never outlasts the grace.
- **The two polls must see the same boots.** With five replicas, each holder could otherwise be read while empty.
- **A vote lasts one boot when an ID has two values.** My first plan kept the vote on disk. But a disk restored from
  before an earlier wipe then brings back a vote that the replica has since contradicted. The price: a restart of all
  could leave a saved submission with nobody to vote for it. So the client's answer waits for a second sync, of the
  news that it is confirmed. The solve starts after the first.
- **An empty disk is no witness after the grace.** With one disk empty and one replica silent, waiting is the only
  answer that cannot lose a write. It costs availability when the silent one never returns.
- **Age runs on a service clock.** Expiry spreads to all replicas, so one wrong wall clock would have erased everything.

## Is each rule needed?

I removed one rule at a time and ran the tests, with 200 seeds for each kind of center.

| Rule removed | A seed broke a promise | A scripted test fails |
|---|---|---|
| The fence | Yes | Yes |
| No vote before catching up | Yes | Yes |
| Copying blobs that a minority holds | Yes | Yes |
| Abstaining on two values | Yes | No |
| Noticing that a log went back | Yes | Yes |
| Writing the read position back | Yes | No |
| Checking blobs at the start | Yes | Yes |
| An empty disk is no witness | No | Yes |
| The second poll | No | Added |
| The same boots in both polls | No | Added |
| No reply counts after the call's deadline | No | Added |
| A blob counts as held only for the same record | No | Added |
| Unused attempts stay until the named one is known | No | Added |
| Erasing only after the release is synced | No | Added |

Six rules could be removed with every test passing, so random faults alone prove less than I expected. Each now has a
schedule in `tests/store/race_test.cpp`. Those for the second poll and the fence try to get both marks onto one ID. The other
five only show that the rule acts.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| The full-disk test, two replicas | A write made after there was room joined a commit begun before, and was refused with it. | Whoever joins a write under way tries again if it fails. |
| Reading the code, then a script | A replica paused while starting took its own pause for its siblings' silence, and went on from an old disk without the only other holder. A long check of damaged blobs would have done the same. | Silence is counted only while polling. |
| Seed 300273, with expiry | An expired blob still read back. A crash can keep a file and lose its record; if the record next arrives already expired, nothing releases the file. | Learning of an expiry erases the file in any case. |

Two of my scripts were wrong at first. The fence's let the replica learn the mark by an ordinary poll, so it rightly
voted against the refusal that the script expected. The second poll's passed without the rule, because it also blocked
the copy of a model. Both now fail without their rule and pass with it.

After the second fix, 4,000 seeds passed for each of five kinds of center: 1, 3 and 5 replicas, and 3 and 5 with
siblings silent past the grace. After the third, so did 4,000 with expiry.

## An old disk and a silent sibling

This section was wrong, and [a later entry](../ledger/no-wait-ends-in-a-guess.md) closes the gap.

P6 counts only lost disks. Ours also counted the replicas passed over after the grace: with A rolled back, C lagging and
B silent, A and C went on without a write that A and B had confirmed.

That cannot be closed entirely. Take a power cut after which B stays down. In one history A and B confirmed a write just
before it, which C missed and A's disk has lost. In the other there was no such write. A and C hold the same bytes in both,
so they serve in both or in neither.

| Option | Verdict |
|---|---|
| Never pass over a sibling | Safe, but one dead replica and one restart then stop a center, and with it all publishing. |
| Notice a copied folder by its inode | Blind to the snapshot of a disk or a machine, and it would take a moved folder for an old one. |
| Ask the ledger | It has the solutions, but not the submissions, marks or read position. |
| **Believe a sibling's cursor** | C already tells A how far it has read A's log, and A already saw when that was more than it had. It only counted the event. It now marks its disk as old, as `restore` does. |

What is left needs a copy that is newer than C's last reading of A, and `docs/storage.md` lists its effects. A full disk hands
out changes that it could not sync, and a plain crash then looks like a rollback. Such a cursor says so, and proves nothing.

## Blobs without a record

They were said to cost space only, but they also outlived the retention limits. Writing the record first would put two
syncs in a row on every write, and would not cover a lost database. They arise only across a start, so each start lists
the files once, after it has caught up and so has every record.
