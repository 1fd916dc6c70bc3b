# A left-over SV overrode the tap of a newer SSH

`stale-sv-overrides-a-newer-tap`. A model that tested the cure of `solved-tap-positions-are-passed-over` found it.

**How it showed.** An export with a new SSH and the last SV that had converged was published at the old position: 0.954 pu for 1.059.

**Cause.** The importer trusted the positions of every SV, whatever its header said.

**Fix.** An SV that names one of the export's SSH files is left over if it is for an earlier time. Any other is if its time is not that of an SSH, or if it
depends on a model that is neither in the export nor loaded. Its positions are then left out, with a remark. To demand that it names the SSH would be too
strict, since some name only their TP. The ID alone is not enough either, since an exporter may reuse it.

**Cost.** The SSH's positions also count beside a current SV that names no SSH, but a file that was not given. A left-over SV whose header shows nothing is still trusted.

**Test.** `test_an_sv_of_another_state_moves_no_device`.
