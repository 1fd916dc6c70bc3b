# An image from before a growth took a withdrawn token

`old-image-of-a-grown-center-takes-a-withdrawn-token`. A model tester of the guards found it.

**How it showed.** It took itself for the whole center, and what the token added there spread.

**Cause.** Having heard all siblings was enough, by the charter on the disk.

**Fix.** Named tokens also wait until the ledger has enrolled under that charter.

**Cost.** A replica that starts while the federation has no quorum takes only the tokens in `keys/`.

**Test.** `tests/api/test_who_did_what.py`.
