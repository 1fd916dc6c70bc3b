# A plan shed a dispatchable load

`relief-sheds-a-dispatchable-load`. A model that tested 0.9.0 found it.

**How it showed.** A plan cut a unit that drew 150 MW to 97 MW, and said that it had cured.

**Cause.** Any unit with room was a lever, though what one with a negative PG draws counts as load when it is lost.

**Fix.** Such a unit has no room upward in a plan. Its factor still shows that room.

**Cost.** A plan stops no pump either.

**Test.** `test_a_dispatchable_load_is_not_shed` in `tests/study/test_what_plans_move.py`.
