# replay solved a model that had been taken back

`replay-solves-a-withdrawn-model`. A model tester of the clients and connectors found it.

**How it showed.** After models A, B and A again were registered, `replay` solved B without a word. So did any program that took the last
of `model_versions`, and approvals and `compared_with` went by B.

**Cause.** A model kept the rank of its first registration: replicas merged ranks by the minimum.

**Fix.** They merge by the maximum. Each registration already drew a rank above all that a majority knew, so the stored format
is unchanged, and a majority's list takes each model at its highest rank. [This was rejected once](../../decisions/commands/which-model-a-replay-uses.md), since `up` registered
the folder's model at every start and would have put it back in force. It now does so only when the files have changed. The
list of replaced models in `nodes.json` is gone.

**Cost.** A repeated registration is a write. A federation in which an earlier `up` had put an older model back must register it once more.

**Tests.** `test_a_model_that_is_registered_again_is_the_newest_until_another_is`, `VaultOfAnySize.ModelsAreListedAsTheyWereLastAdded`.
The second replaces a test that demanded the first rank.
