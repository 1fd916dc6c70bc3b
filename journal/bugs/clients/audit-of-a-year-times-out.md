# A year's audit log could not be searched

`audit-of-a-year-times-out`. A model tester of the guards found it.

**How it showed.** `tieline audit --days 366 --subject models` gave up after 5 s.

**Cause.** One call scanned the whole year.

**Fix.** A search ends after 3 s and gives `resume`, which all three clients follow.

**Cost.** Another program sees `complete: false` unless it follows too.

**Test.** `tests/api/test_costly_calls.py`.
