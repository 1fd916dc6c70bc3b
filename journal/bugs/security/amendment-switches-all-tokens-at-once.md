# An amendment switched all of a center's tokens at once

A model tester of the operator's tools found `amendment-switches-all-tokens-at-once`. A center had renewed its tokens and restarted nothing.
Another center gave the last approval, and all three replicas refused the exporter.

**Cause.** The run under the new charter read all settings, keys and tokens from the disk again. A typing mistake in the settings
would likewise have ended every replica together.

**Fix.** The next run keeps the configuration of the last, and only the charter changes.

**Cost.** The default number of threads, which depends on how many replicas share the host, is worked out only at a restart.

**Test.** `tests/ledger/test_amendments.py`.
