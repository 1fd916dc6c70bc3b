# A unit in another island gets idle members refused

`another-island-keeps-idle-units-idle`. It was found by a model tester of the borders. **It is cured if the other island lies within one center, and otherwise still open.**

**How it shows.** Two members import all their power, and are published. Once a 2 MW unit runs in an island of its own,
they are refused.

**Cause.** The centers decide for the whole federation whether idle units share the slack. The fix of
`idle-members-leave-no-slack` weighed this, and left it.

**Fix.** An island without a tie between members no longer counts in its center's flag, and idle units share only in the pieces that have no other slack.
A stored solution with the flag had no slack anywhere, so it is rebuilt as before. Nothing new crosses.

**What is left** needs the choice for each island: a flag for each half, a list of pieces in the terms, as for [pockets](pockets-are-islands.md), and stand-ins
that remember it by island, where they now hold or release a whole center. It takes two islands with ties between members, one of them with all its units at 0 MW,
and it ends in a refusal, not in a wrong answer.

**Test.** `tests/importer/test_idle_members.py`, where the second case is expected to fail.
