# Thousands comma splits a model's number

A model tester of the leads found `thousands-comma-splits-a-models-number`. A load typed as `1,250` was solved as 1 MW,
where the row left off its empty remark.

**Cause.** The reader of named models only counted cells.

**Fix.** It uses `SplitNumbers`, as snapshots do, where a number lands in a remark. In a table whose last column is
itself a number, `1,400` cannot be told from `300,600`, which is an ordinary limit with its duration. Such a limit of 1
A is now violated at once, so it is no longer silent.

**Test.** `tests/grid/test_typed_named_models.py`.
