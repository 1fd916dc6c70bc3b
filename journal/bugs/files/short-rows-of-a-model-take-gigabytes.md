# Short rows of a model take gigabytes

A model tester of the models found `short-rows-of-a-model-take-gigabytes`. A bad model of 12 MB took 511 MB before it
was refused.

**Cause.** A table was sized by its lines before any was checked.

**Fix.** It grows row by row.

**Test.** `tests/grid/test_typed_named_models.py`.
