# A running importer never took renewed tokens

A model tester, whose part was "leads", found `importer-keeps-its-old-tokens`. It called every export refused, and ran
on.

## Cause

Its clients were made once, and a 401 counted as a fault of the file.

## Fix

After a 401, or when no replica answers, the client is made anew from the center's folder, with the addresses and
retirements too. The export goes on waiting. Reading the folder for every export would be wrong: new tokens count only
once the replicas have restarted.

## Test

`test_renewed_tokens_are_taken_when_the_replica_asks_for_them`, in `tests/importer/test_feed_goes_on.py`.
