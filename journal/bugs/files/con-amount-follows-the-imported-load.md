# A statement sheds more than it names

`con-amount-follows-the-imported-load`. It was found by a model tester of the borders' fixes.

**How it showed.** With 100 MW at the import and 300 MW in a study, `DECREASE BUS 2 LOAD BY 120 MW` shed 300 MW. `MOVE
150 MW` moved 100 MW, and the other 200 MW vanished. That hides overloads.

**Cause.** `power_changes` in `con_actions.py` turns the statement into a scaling by 0, and caps the amount, by the
loads of the imported file.

**Fix.** No amount that the importer works out can fit a later state. The action now holds the statement's own MW, in
the new operations `share`, `shed` and `receive`, and the center caps it and keeps the power factor.

**Cost.** Such a model needs protocol 9. Before that, `--watch` sends each export's own amounts, which a study does not
follow.

**Test.** `tests/importer/test_files_that_end_at_the_border.py`.
