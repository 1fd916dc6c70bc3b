# A new overload was standing after the rows had shifted

`new-overload-is-standing-after-rows-shift`, found by a model tester of studies and alarms.

**How it showed.** After a model gains a row, a new overload is called standing because another overloaded line had its number.

**Cause.** Equal numbers in two models passed for the same element.

**Fix.** `grid::Counterparts` finds an element in another model: by a name that both have once, or else by its ends with its number or size.

**Test.** `tests/api/test_clearing.py`, which fails with 0.7.0.
