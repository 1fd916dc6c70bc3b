# Moving a whole load registers a model in each cycle

`con-move-registers-a-model-each-cycle`. It was found by a model tester of the borders' fixes.

**How it showed.** `MOVE 150 MW` from a single load of 101, 102 and 103 MW gave three models, though its power factor
stayed. Models are never erased.

**Cause.** `power_changes` in `con_actions.py` writes the present load into the action.

**Fix.** That of [the statement that shed too much](con-amount-follows-the-imported-load.md).

**Test.** `tests/importer/test_files_that_end_at_the_border.py`.
