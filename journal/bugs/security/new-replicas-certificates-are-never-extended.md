# New replicas' certificates were never extended

`new-replicas-certificates-are-never-extended`. A model tester of the operator's tools found it.

**How it showed.** One lifetime after a growth, both new replicas stopped.

**Cause.** `--keep-extending` went by its folder's old charter.

**Fix.** Each round fetches the charter, and also extends the files of replicas that await adoption.

**Test.** `tests/cli/test_growth.py`.
