# A plant without a reactive range ignored its stated output

`fixed-plant-ignores-its-qg`. [The cure of such units' setpoints](units-without-a-reactive-range.md) caused it.

**How it showed.** The importer gives such a unit both limits at its output, 5 MVAr. A study of -20 MVAr left it at 5.

| Option | Against |
|---|---|
| Any unit with a closed range makes its `qg` | A study that closes a range, to ask what a lost exciter does, would keep the measured output |
| `with_readings` moves a range that the model has closed | It needs a rule by release, and misses a range that only an export closes |
| A new column marks the unit | A range opens and closes between exports, and each change would register a model |
| The limits are stated where readings are laid over others | None found. Chosen |

The first three were only reasoned.

**Fix.** `laid_over` adds the two limits when a snapshot is read, and when a study or forecast is laid over one. Stored readings so
say all that they mean, and are rebuilt as before.

**Tests.** `tests/grid/overlay_test.cpp`, and `tests/importer/test_pockets_and_fixed_plants.py`.
