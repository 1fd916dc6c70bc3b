# An old machine escaped a takeover that followed a restore

Bug `old-machine-escapes-a-takeover-after-a-restore`. A model that tested 0.9.0 found it.

**How it showed.** The primary site was seated at slot 50, every center restored from slot 5, and a takeover followed at slot 20. One old
machine then took a new seat, and served again.

**Cause.** The seat file's slot, which was of the undone history, stayed in memory and made the machine look newer than the takeover.

**Fix.** A seat that the process takes replaces that slot.

**Test.** `tests/cluster/test_takeover_after_a_restore.py`.
