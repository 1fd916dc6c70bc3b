# UCTE's names are not kept as labels

A model tester, whose part was "connectors", found `ucte-names-are-not-kept-as-labels`. UCTE's names of nodes and lines
are not kept as labels.

## Cause

PowSyBl keeps them only as properties.

## Fix

`ucte.py` takes them from the columns.

## Test

`test_names_are_labels`, in `tests/importer/test_ucte_columns.py`.
