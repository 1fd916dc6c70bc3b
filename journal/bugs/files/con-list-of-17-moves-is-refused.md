# A `.con` list with 17 moves is refused

`con-list-of-17-moves-is-refused`. It was found by a model tester of the changes of load in `.con` lists.

**How it shows.** A list of 16 outages that each move load is imported. With 17 it is refused, with the words "further
reader notes suppressed". `CLOSE BRANCH` does the same.

**Cause.** PowerIO notes each statement that it keeps as text, and after 16 notes that it has stopped. `_cases` in
`con.py` takes that note for a statement. A cure must still find a bad statement outside any outage that comes after the
16th.

**Fix.** The notes come from a second reading, without the statements that are judged with their outage.

**Cost.** A list that has such a statement is parsed twice.

**Test.** `tests/importer/test_lists_of_load_changes.py`, which failed without the fix. It also has a bad statement after
200 moves.
