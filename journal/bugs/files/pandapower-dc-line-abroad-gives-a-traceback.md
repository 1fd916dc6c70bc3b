# A DC line in another zone ended an import with a traceback

`pandapower-dc-line-abroad-gives-a-traceback`. A model that tested the cures for 0.10.0 found it. 0.9.0 has it too.

**How it showed.** With `--area`, a pandapower file whose only DC line lay wholly in another zone gave a `TypeError`.

**Cause.** No DC line was cut, so `add_converters_as_units` got an empty table. It had no column `q_mvar`, and pandas failed to add one with
`reindex` and a `fill_value`.

**Fix.** The column is read with a default.

**Test.** `test_a_dc_line_wholly_in_another_zone_is_left_out` in `tests/importer/test_pandapower.py`.
