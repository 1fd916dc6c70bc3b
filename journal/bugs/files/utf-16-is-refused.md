# Files in UTF-16 were refused

`utf-16-is-refused`. Model testers of the importer left it as a lead.

## Cause

Formats were told by their bytes as UTF-8.

## Fix

A file or list with that byte-order mark is converted as it is unpacked.

## Test

`test_text_may_be_in_utf_16`, in `tests/importer/test_unusual_files.py`.
