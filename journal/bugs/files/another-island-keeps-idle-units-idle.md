# A unit in another island gets idle members refused

`another-island-keeps-idle-units-idle`. It was found by a model tester of the borders. **It is still open.**

**How it shows.** Two members import all their power, and are published. Once a 2 MW unit runs in an island of its own,
they are refused.

**Cause.** The centers decide for the whole federation whether idle units share the slack. The fix of
`idle-members-leave-no-slack` weighed this, and left it.

**Test.** `tests/importer/test_edges_of_borders.py`, which is expected to fail.
