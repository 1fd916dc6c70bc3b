# A tap with an impedance table on three windings registered models

`tap-on-three-windings-with-a-table-registers-a-model`. A model that tested 0.9.0 found it.

**How it showed.** Four steps registered four models.

**Cause.** The factor went into the record by way of the star and back, which left rounding in the other windings.

**Fix.** It scales the winding's branch after the conversion.

**Test.** `tests/importer/test_cycles_equal_fresh_imports.py`.
