# One failed read at a start erased the store

`read-error-at-a-start-erases-the-store`. A model tester of the core's protocols found it.

**How it showed.** One read of `rows.db` failed with EIO at a start. The replica set the sound file aside, was healthy
with no rows, and a minute later erased every blob. With the same error at each sibling, every solution was gone.

**Cause.** `quick_check` lists a page that it could not read among its findings, and every finding counted as damage. The
sweep then trusted an empty catalog.

**Fix.**

- Before it throws `Damaged`, `Database` asks SQLite for the last system error on the file and on its log. If there is
  one, it throws that, and the start exits with 1. Result codes would not do, since SQLite may report EIO as corruption.
- A database that fails its check is dropped from the page cache and checked again before it is set aside. What was set
  aside earlier is no longer written over.
- The sweep erases nothing while a database lies set aside, or while the ledger names something without a record. It
  reads the ledger only once it has found a file to erase.
- The same mistake elsewhere: an unreadable `format` counted as new and was written over, and a file that SQLite could
  open only for reading counted as a damaged header. A read-only file system, a busy database and a held lock exited
  with 2, which systemd never retries. Now only a wrong path, wrong permissions and an unknown format do.

**Not done.** A set-aside database is not brought back by itself once the replica has run on a new one: that would turn
a replica that has voted into an old disk. Its blobs stay, so an operator can put it back.

**Cost.** A bad sector in `rows.db` now fails every start until the folder is emptied. A center that has lost a solution
for good never sweeps again, which leaves a few files for each crash.

**Tests.** `RealFaults.AFailedReadAnywhereInAStartSetsNothingAside` fails each read of a start in turn.
`LostBlobs.WhatTheLedgerNamesIsNotSweptThoughEveryRecordIsLost`, `RealFaults.AFormatThatCannotBeReadIsNotTakenForANewOne`
and `RealDisk.AFolderInUseIsRefused` cover the rest.
