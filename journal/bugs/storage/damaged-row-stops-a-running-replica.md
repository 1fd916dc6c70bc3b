# A damaged row stopped a running replica

Bug `damaged-row-stops-a-running-replica`, which a model had noted as a lead.

**How it showed.** A running replica that read a damaged page aborted. Under `tieline up` nothing started it again.

**Cause.** Only a start can set the database aside, and that was left to systemd.

**Fix.** The replica logs `event=restarting` and executes itself anew, with the same process ID. To its peers that is a kill and a start,
so no argument changes. To unwind in place would have meant trusting state that was built from bad rows, on whichever thread met them.
A failed read goes the same way. If the start cannot read either, it [tries again](self-restart-trips-over-the-running-rm.md).

**Cost.** A run lasts at least 2 s, so that a fault which returns at once takes no core.

**Test.** `tests/store/test_lost_folders.py`. Its first version damaged the files once, and the replica at times
wrote all the pages that it needed anew before it read one.
