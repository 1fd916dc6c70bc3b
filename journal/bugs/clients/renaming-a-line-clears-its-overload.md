# Renaming a line cleared its overload

`renaming-a-line-clears-its-overload`, found by a model tester of studies and alarms.

**How it showed.** A renamed line's unchanged overload is called cleared, and comes back as new under the new name.

**Cause.** Nothing asked whether the later model had the element.

**Fix.** `grid::Counterparts` finds an element in another model: by a name that both have once, or else by its ends with its number or size. One with
no counterpart is `unknown`.

**Test.** `tests/api/test_clearing.py`, which fails with 0.7.0.
