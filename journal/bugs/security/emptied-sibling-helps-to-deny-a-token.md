# An emptied replica helped a sibling to deny a confirmed token

`emptied-sibling-helps-to-deny-a-token`. A model found it by putting the tokens under the store's simulated faults, in
one seed of about 2,000.

**How it showed.** A replica that had missed a token called it unknown.

**Cause.** Its majority was itself and a sibling that had just lost its list.

**Fix.** A replica that has not caught up abstains from comparisons. Listing, adding and a withdrawal's 404 rest on such
a comparison too.

**Why the tokens are not moved into the store.** A withdrawal must act without a majority, and outlast a restore of
every data folder, while a token in force must be in no backup. So the list beside the keys would stay in any case. It
now runs on the simulator's network and beside its store, and is emptied or put back with each disk.

**Test.** `tests/store/token_fault_test.cpp`.
