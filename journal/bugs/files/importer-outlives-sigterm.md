# The importer outlived SIGTERM

Model testers saw it in 3 of 64 runs, and listed it as a lead.

## Cause

The signal raised an exception, which Python drops if it strikes within a finalizer. The test shows that. Whether those
three runs ended so is not known.

## Fix

The signal also sets an alarm, which ends the process 2 s later. A flag for the loop would not have ended a wait of 30 s
for the center.

## Test

`test_sigterm_ends_the_importer_although_a_finalizer_swallows_it`, in `tests/importer/test_feed_goes_on.py`.
