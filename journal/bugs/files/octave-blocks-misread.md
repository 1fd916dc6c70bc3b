# Octave's blocks were misread

`octave-blocks-misread`. A model tester of the clients and files found it.

**How it showed.** Rows between `#{` and `#}` were in service, and everything after `if 0 ... endif` was skipped.

**Cause.** The reader took Octave's line comments, but only MATLAB's blocks.

**Fix.** It knows both spellings of both. A skipped block that holds any other word with an end of its own, such as
`parfor`, is refused.

**Test.** `Matpower.RefusesCodeAndWhatIsNotModelled` and the test of spellings above it.

A model tester of this fix then showed four more ways to hide code or a table: a block comment that is never closed, an `end`
on the line of a statement, two `.'` transposes, and Octave's `\"`. Each is now refused, and is in the same test.
