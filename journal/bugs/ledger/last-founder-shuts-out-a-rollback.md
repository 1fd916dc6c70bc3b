# The last founder's start shuts out a replica that is rolling back

`last-founder-shuts-out-a-rollback`. It was found by a model tester of protocol versions. **It is still open.**

**How it shows.** Eight of nine replicas have started. One is stopped, and `held_back_by` names it. The ninth starts,
and version 9 is active. The stopped one then exits with code 2 under 0.7.0, or with `newest_protocol = 8`. It came with
the cure of `new-federation-starts-as-the-old-release`.

**Cause.** `VersionGate::joining` goes by the seats' versions alone, and calls no roll.

**Test.** `tests/cluster/test_rollback_of_a_founder.py`, which is expected to fail.
