# A comma still split a number

`comma-still-splits-a-number`. A model tester of the fixes to reads and files found it.

**How it showed.** `1,104.00` typed into a file whose other remarks are empty, and `1,25E+02` in one with no decimal
point, were read as 1.

**Cause.** [My first rule](thousands-separator-read-as-comment.md) took an empty remark for proof that one program had
written every row. The rule for decimal commas knew no exponents.

**Fix.** Only another remark that is a number of the same form, whole or with a point, excuses a suspect. Decimals may
have an exponent.

**Test.** Three more files in `Snapshot.ANumberThatACommaHasSplitIntoTheRemarksIsRefused`.
