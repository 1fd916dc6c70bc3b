# Retiring the last record of a UCTE file got every export refused

A model tester, whose part was "connectors", found `retired-ucte-line-gets-every-export-refused`. Each was called cut
off, and no way out was named.

## Cause

The format has no last line, so a file that is the beginning of the one before counts as cut off.

## Fix

The refusal says to start the importer with that file. Taking the file once several end alike was not built: a limit on
size would cut each at the same record, and a network without its last lines would be published.

## Test

`test_the_refusal_of_a_shortened_ucte_file_names_a_way_out`, in `tests/importer/test_feed_goes_on.py`.
