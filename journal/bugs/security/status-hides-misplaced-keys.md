# status hid a sibling's warnings

`status-hides-misplaced-keys`. A model tester of the operator's tools found it.

**How it showed.** A misplaced key on any machine but the first was not shown.

**Cause.** Only warnings that begin with "this replica" were passed on.

**Fix.** So is every warning that the first replica does not have.

**Test.** `test_status_passes_on_any_warning_that_only_a_sibling_has`.
