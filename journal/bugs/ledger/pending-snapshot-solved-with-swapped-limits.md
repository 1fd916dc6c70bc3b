# An amendment put senseless limits of a pending snapshot in use

`pending-snapshot-solved-with-swapped-limits`. A model tester of the operator's tools found it.

**How it showed.** Under `--no-q-limits` an export with one unit's QMIN and QMAX swapped was confirmed. An amendment
turned the limits on while it was pending, and it was published with that bus 1 pu out of balance.

**Cause.** Readings were judged only when they came in, under the settings of that moment. The solver took any range.

**Fix.** Each area judges its grid again when it opens a snapshot, under the settings that it is solved with, and says
in one bit if it is senseless. The base case is then refused as `diverged`, with that center as the suspect. This holds
for any model that the snapshot names, too.

**Test.** `tests/ledger/test_amendments.py`.
