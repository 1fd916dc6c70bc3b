# Founders with other addresses were not refused

`founders-with-other-addresses-are-not-refused`. It was left of [a model tester's
find](founders-may-differ-in-addresses.md).

**How it showed.** They formed a federation on two charters.

**Cause.** A plain refusal would have parted federations that 0.7.0 let run like that.

**Fix.** A greeting says whether the sender's ledger knows of its own center having served. A peer with other addresses
is refused if neither side's ledger does. So an empty disk in a running federation still gets in.

**Test.** `tests/ledger/test_founders_addresses.py`.
