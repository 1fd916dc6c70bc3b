# replay lost its model at a parted replica

`replay-loses-its-model-at-a-parted-replica`. A model tester of the solver's answers and the clients found it.

**How it showed.** It submitted with no model version, and the snapshot was refused.

**Cause.** The replica called itself healthy with `model_versions: null`, which `replay` took for none.

**Fix.** That of [the silent stream](../clients/events-stall-at-parted-replica.md): such a status is 503, and the command moves on.

**Test.** `DeskTest.AReplicaThatIsCutOffDoesNotSayThatNothingHasHappened`.
