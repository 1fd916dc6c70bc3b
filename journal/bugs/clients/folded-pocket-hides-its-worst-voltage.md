# A folded pocket hid its worst voltage

`folded-pocket-hides-its-worst-voltage`, found by a model that tested 0.9.0.

**How it showed.** One line read 0.93 pu "at worst" for a pocket with a bus at 0.72, and the command added "Violated after an outage: none".

**Cause.** A line took every figure from its first row, and folded rows of both levels.

**Fix.** A line has one level, each figure is the worst of its members, and the command's headings count elements.

**Test.** `tests/api/test_console_of_constraints.py`.
