# A unit in another island gets idle members refused

`another-island-keeps-idle-units-idle`. It was found by a model tester of the borders.

**How it showed.** Two members import all their power, and are published. Once a 2 MW unit runs in an island of its own,
they are refused as a `shortfall`.

**Cause.** The centers decided for the whole federation whether idle units share the slack. The fix of
`idle-members-leave-no-slack` weighed this, and left it. A first cure covered only islands within one center.

**Fix.** Each island decides. A half tells whether its piece has a unit that shares, and the driver joins those by island.
Only if some island has none does it set the old flag, and then it lists the ties of the islands that have slack, as exceptions.
So a solution of 0.8.0, with the flag and no list, is rebuilt by the same code, and a usual snapshot sends nothing more.
A stand-in holds its idle units by island too.

**The same mistake elsewhere.** A RAW file has a swing bus in each island. If that of the small island was a member's, it
counted as the reference of a whole case, and the idle members were refused again. Centers with a tie to a non-member are now never a whole case.

**Weighed.** Waking idle units in any island is simpler. But in a whole case, an island with only a condenser is a documented
`shortfall`, and other solvers do not solve it either.

**Test.** `tests/importer/test_idle_members.py`.
