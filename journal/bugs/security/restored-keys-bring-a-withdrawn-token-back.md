# Restored keys brought a withdrawn token back

`restored-keys-bring-a-withdrawn-token-back`. A model tester of the guards found it.

**How it showed.** A center restored its data and `keys/`, and took an admin token that it had withdrawn since.

**Cause.** The list of tokens lies in `keys/`, and was believed whatever had become of the data folder.

**Fix.** A replica whose data folder is new or restored drops the tokens in force from its list before it starts.
Siblings that have kept their data refill it.

**Tried or weighed.** Moving the tokens into the store would give the same result, but needs a second path until
protocol 9 is active, and a withdrawal must work without a healthy store. A file's times cannot tell a restored volume
from a live one.

**Cost.** A center that loses all its data folders loses its named tokens, even if it has kept `keys/`.

**What remains.** Whole images of all replicas from before a withdrawal hold nothing that knows of it.

**Test.** `tests/api/test_who_did_what.py`.
