# `DISCONNECT THREEWINDING AT BUS` opens all windings

A model tester, whose part was "connectors", found `con-opens-all-windings-for-one`. DISCONNECT THREEWINDING AT BUS
takes out the whole transformer, where it should open one winding.

## Cause

PowerIO reads it like the statement for the whole transformer.

## Fix

The importer reads this statement itself, as the winding at the first bus. The evidence is InterPSS's reader, as the
tester reports it; PSS/E was not at hand.

## Test

`test_a_statement_takes_what_it_names`, in `tests/importer/test_con_files.py`.
