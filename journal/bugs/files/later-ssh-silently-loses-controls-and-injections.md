# A later SSH that lacks a control, an exchange or an open terminal is filled with defaults

A model tester, whose part was "public reports", found `later-ssh-silently-loses-controls-and-injections`. A later SSH
that lacks a control, an exchange or an open terminal is silently filled with defaults.

## Cause

Only a few classes were compared with the SSH before.

## Fix

Every reading must be stated again, unless its absence means the value that it had.

## Test

`test_a_later_ssh_must_state_what_the_last_did`, in `tests/importer/test_cgmes.py`.
