# A move of generation invented power

`con-move-of-generation-invents-power`. A model that tested 0.9.0 found it.

**How it showed.** Moving 80 MW off a unit that made 20 added 80 elsewhere.

**Cause.** The move was two unrelated changes, and only the first stopped at 0.

**Fix.** Units `receive` what the last `shed` took. What none can receive stays where it was, and what arrives is no lost generation. Models
that 0.9.0 imported keep their two changes until they are imported again.

**Test.** `tests/importer/test_changes_of_power.py`.
