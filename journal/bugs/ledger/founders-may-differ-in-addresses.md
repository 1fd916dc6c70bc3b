# Founders could differ in addresses without a word

A model tester of the operator's tools found `founders-may-differ-in-addresses`.

**How it showed.** One founder's charter had another address for a neighbour's replica. All became healthy, and `status`
named no difference.

**Cause.** The terms that founders compare had no addresses.

**Fix.** At revision 0, a greeting has a fingerprint of each center's addresses. `status` names the replicas that
differ, and the centers whose addresses do. 0.7.0 ignores the field and sends none.

[A later cure](founders-with-other-addresses-are-not-refused.md) has them refuse each other.

**Cost.** Four bytes for each center in each greeting, until the first amendment.

**Test.** `tests/ledger/test_founders_addresses.py`.
