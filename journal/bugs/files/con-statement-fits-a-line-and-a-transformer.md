# A statement that fits a line and a transformer took one in silence

`con-statement-fits-a-line-and-a-transformer`. It is what the fix of `con-rule-skips-a-transformer-beside-a-line` left,
which a model tester of the part "importer" found.

## Cause

The first name that the model had was taken.

## Fix

The outage stays as it was, and the other reading is added as `NAME other branch`, with a remark. A refusal would have
stopped lists that work.

## Test

`test_a_statement_that_fits_a_line_and_a_transformer_has_both_studied`, in `tests/importer/test_unusual_files.py`.
