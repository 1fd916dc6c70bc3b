# With `--area`, a line that the neighbours write from opposite ends is no tie

A model tester, whose part was "connectors", found `tie-written-from-its-other-end-is-no-tie`. A line that two
neighbours write from opposite ends is never paired, so their centers are solved as separate islands.

## Cause

The boundary had the branch's name, with its buses in the file's order.

## Fix

A line's public name has the lower bus first, and older charters keep theirs through `former_boundary`. Transformers are
not renamed: the order says which half has the ratio and the taps, so both halves would apply a shift. Where two cards
have one such branch in two orders, `federate` refuses. Parallel lines that repeat a circuit identifier still pair in
the order of the files.

## Test

`test_a_raw_line_is_a_tie_from_whichever_end_it_is_written` and
`test_three_windings_that_neighbours_write_in_different_orders_found_no_federation`, in
`tests/importer/test_borders.py`.
