# relieve took a name of digits for a number

`relieve-takes-a-name-of-digits-for-a-number`. A model that tested 0.9.0 found it.

**How it showed.** `--branch 002` gave the relief of branch number 2, and not of the branch of that name.

**Cause.** The command made a number of whatever parsed as one, so the replica's rule for such cells never saw the text.

**Fix.** It goes by `is_plain_number`, as files do.

**Test.** `test_a_name_of_digits_is_not_taken_for_a_number`.
