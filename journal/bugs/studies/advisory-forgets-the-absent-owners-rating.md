# An advisory study forgot the absent owner's rating

`advisory-forgets-the-absent-owners-rating`, found by a model tester of studies and alarms.

**How it showed.** An advisory study judges a tie by the present owner's rating alone, and calls a standing overload cleared.

**Cause.** The stand-in's ties had no ratings.

**Fix.** They take the agreed limits of the latest solution. The equivalent's own summary was not enough: it has a tie only where the owners differ,
so two equal ratings were lost when the present one changed.

**Cost and limits.** A present owner cannot raise a tie's limit while the other is absent.

**Test.** `tests/study/test_stand_ins.py`, which fails with 0.7.0.
