# Swapped rows cleared an overload

`swapped-rows-clear-an-overload`, found by a model tester of the views.

**How it showed.** Two unnamed parallel lines swapped rows, and a standing overload was `cleared`.

**Cause.** Sizes told twins apart only if their numbers had changed.

**Fix.** They also do if the twins have the same sizes as before.

**Cost and limits.** Rows that swap and change size at once still go by number.

**Test.** `tests/api/test_hidden_dangers.py`.
