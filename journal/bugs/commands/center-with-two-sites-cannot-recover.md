# A center with two sites could not run `recover`

Bug `center-with-two-sites-cannot-recover`. A model that tested 0.9.0 found it.

**How it showed.** After a power cut that one machine of each of two centers did not survive, `recover` said that a running sibling did not
answer. The federation never started.

**Cause.** A lease needs the ledger. Without one the store hears no sibling, and `recover` took the store's word for who runs.

**Fix.** While the ledger waits, only it says who is absent. Afterwards, in a center with two sites, a sibling that the ledger hears is
not absent either. That covers the seconds until the first lease. It also keeps the standbys of a takeover from offering to
recover without the backup replica, while that merely waits for the old leases.

**Test.** `test_centers_with_two_sites_recover_from_a_power_cut` in `tests/cluster/test_what_a_takeover_keeps.py`.
