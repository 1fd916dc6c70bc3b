# CGMES identifiers written as `urn:uuid:` give a grid with no load, or a false refusal

A model tester, whose part was "public reports", found `cgmes-urn-identifiers-give-an-empty-grid`. CGMES identifiers
written as urn:uuid: give a grid with no load, or a false refusal.

## Cause

The importer's checks stripped the prefix, and PowSyBl kept it.

## Fix

Identifiers are brought to one form as the files are parsed.

## Test

`test_an_identifier_may_be_a_urn`, in `tests/importer/test_cgmes.py`.
