# The last founder's start shuts out a replica that is rolling back

`last-founder-shuts-out-a-rollback`. It was found by a model tester of protocol versions.

**How it showed.** Eight of nine replicas have started. One is stopped, and `held_back_by` names it. The ninth starts,
and version 9 is active. The stopped one then exits with code 2 under 0.7.0, or with `newest_protocol = 8`. It came with
the cure of `new-federation-starts-as-the-old-release`.

**Cause.** `VersionGate::joining` went by the seats' versions alone, and called no roll.

**Fix.** The plan was to call the roll there too. But [a program that speaks one version](../../decisions/ledger/handing-over.md)
founds a federation at that version, so the rule for the last founder is gone. A record of seats now activates a version
over an earlier one only if it seats every replica. The patch of 0.8.0 keeps that release's rule from going past 9.

**Test.** `Founding.TheLastFounderShutsOutNoRollback` in `tests/ledger/version_gate_test.cpp`, and
`test_the_last_founder_shuts_out_no_rollback` in `tests/cluster/test_upgrade.py`.
