# New clients sent an unknown field

`new-clients-send-an-unknown-field`, found by a model tester of the views.

**How it showed.** A replica of 0.7.0 refused any file of changes without a last line end.

**Cause.** The clients sent `changes_from_file`, which it does not know.

**Fix.** On that refusal they ask again without it, if the last cell cannot be half a number. Otherwise they say to end
the line. Asking again in every case would have let a cut file through.

**Cost and limits.** One more call, at an old replica only.

**Test.** `tests/cluster/test_studies_through_an_upgrade.py`.
