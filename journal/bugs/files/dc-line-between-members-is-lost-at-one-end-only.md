# With `--area`, a DC line is lost at one end only

A model tester, whose part was "connectors", found `dc-line-between-members-is-lost-at-one-end-only`. With --area, the
outage of a DC line between two members takes only one end, so an overload is missed.

## Cause

Each end becomes a unit, whose outage had the line's name.

## Fix

That outage is now `NAME at this end only`, and the importer says that none takes both ends. It is kept because it is
the right one where the other area is no member. The outage of a line between two members is still not studied: pairing
the ends needs the peer's ID, which an import lacks.

## Test

`test_no_outage_has_the_name_of_a_dc_line_that_it_takes_at_one_end`, in `tests/importer/test_own_area.py`.
