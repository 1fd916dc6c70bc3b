# A restart of the backup replica stopped a center that was cut off

Bug `backup-restart-stops-a-cut-off-center`. A model that tested 0.9.0 found it.

**How it showed.** All three replicas ran and heard each other, and gave 503 for `latest` from 12 s after the restart until the cut healed.

**Cause.** Only a seated replica gave leases, since a disk may have forgotten a takeover. A seat takes a quorum of centers.

**Fix.** A primary replica that still holds a lease, and has heard the new boot, vouches for it. See
[the decision](../../decisions/storage/a-lease-after-a-restart.md).

**Not cured.** A backup replica that is down until the lease has run out still needs the other centers. The decision shows why.

**Test.** `CutOffCenter.*` and `BackupSite.GivesNoLeaseAfterItsDiskHasForgottenATakeover` in `tests/round/site_takeover_test.cpp`.
