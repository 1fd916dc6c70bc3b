# A backup from before a takeover could not be started

Bug `backup-from-before-a-takeover-never-starts`. A model that tested 0.9.0 found it.

**How it showed.** Restored in a newly packed folder, it exited with the advice to pack the folder anew.

**Cause.** The backup's ledger had the slot in which its machine had last been seated, and that lay before the takeover.

**Fix.** `restore` clears that slot. A real old machine is still known by its seat file. The store's rows of hosts and boots may stay:
they are about siblings and logs, and are made for old disks.

**The same mistake elsewhere.** After every center had restored, a running process kept its machine's slot from the history
that was undone, which could lie beyond the next takeover. It now drops that when it is seated.

**Test.** `test_backups_from_before_a_takeover_start_in_newly_packed_folders` in `tests/cluster/test_what_a_takeover_keeps.py`.
