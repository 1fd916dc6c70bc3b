# `export --csv` changed names in the middle

`csv-export-changes-names-in-the-middle`, found by a model tester of the clients.

**How it showed.** export --csv puts apostrophes inside names that hold a semicolon or bar, so they no longer match the model.

**Cause.** After a separator, digits and spaces were guarded like formulas.

**Fix.** There only a formula is guarded, also behind spaces or quotes.

**Test.** `tests/cli/test_viewing_commands.py`, which fails with 0.7.0.
