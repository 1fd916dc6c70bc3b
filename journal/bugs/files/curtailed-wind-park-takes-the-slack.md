# In a study, an imported unit of fixed output makes up for its own reduction

A model tester, whose part was "clients and connectors", found `curtailed-wind-park-takes-the-slack`. A forecast lowered
a wind park of fixed output from 300 to 50 MW, and the study had it at 144 MW.

## Cause

A fixed output was stated as PMIN = PMAX = PG, which holds for that PG alone. The first cure for equivalent injections
did the same.

## Fix

Such a unit has a PMIN and a PMAX of 0, which has no weight in the slack at any output. `check` does not remark on that
in a named model.

## Test

`test_a_unit_of_fixed_output_keeps_whatever_output_it_is_given`, in `tests/importer/test_cgmes.py`.
