# A charter that root fetched became root's

`root-takes-over-a-fetched-charter`. It was left of [a model tester's find](node-run-as-root-locks-the-service-out.md).

**How it showed.** After `sudo tieline status` during a growth, `federation.toml` belonged to root. Under a strict umask
the service could not read it.

**Cause.** A file is replaced by a new one.

**Fix.** What root replaces keeps its owner.

**Test.** `tests/cli/test_growth.py`.
