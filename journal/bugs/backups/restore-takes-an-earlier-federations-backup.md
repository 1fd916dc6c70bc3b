# `restore` took an earlier federation's backup

`restore-takes-an-earlier-federations-backup`. A model tester of earlier testers' leads found it.

**How it showed.** A center restored a trial's backup, and the others stopped for a different history.

**Cause.** A backup's owner was named without the founders.

**Fix.** The backup's charter must be one that amendments can join to the present one.

**What remains.** Two foundings with the same cards cannot be told apart, nor can a trial among some of the centers of
an amended federation.

**Test.** `tests/cli/test_restores.py`.
