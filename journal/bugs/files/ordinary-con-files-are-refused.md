# Ordinary `.con` files are refused

A model tester, whose part was "connectors", found `ordinary-con-files-are-refused`. A .con file is refused for a
comment after CLOSE or MOVE, a Windows letter in a comment, or OPEN BUS.

## Cause

Statements were matched with their comments, in strict UTF-8, and with one verb for a bus.

## Fix

Comments go first, other letters are replaced as in RAW, and all three verbs take a bus. A bus that has nodes takes them
all.

## Test

`test_a_statement_takes_what_it_names`, in `tests/importer/test_con_files.py`.
