# `backup` took a replica that gave no answer for a stopped one

`backup-takes-a-running-replica-for-stopped`, found by a model tester of the store's fixes.

A replica listened at `0.0.0.0`. `backup` dialled that address, which no certificate names, and took the failed
handshake for a replica that had stopped. So it copied a parted replica with 1 of 8 solutions and exited with 0, which
[an earlier fix](backup-of-a-parted-replica-is-called-whole.md) was to prevent. A paused replica was taken so too.

A replica now counts as stopped only if its folder is not locked. One that listens at all addresses is asked at its
host in the charter.

The cost: a replica that is paused, or whose certificate has expired, is backed up only with `--allow-behind`. The
probe holds the lock, shared, for an instant. A replica that starts in that instant exits with 1, and systemd retries.

Tests: `tests/cli/test_backups_and_archives.py`.
