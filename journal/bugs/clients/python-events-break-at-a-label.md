# Python's events stopped at a label

`python-events-break-at-a-label`, found by a model that tested 0.9.0.

**How it showed.** With httpx 0.29, `events(alarms=True)` raised `JSONDecodeError` at a label with U+0085, and again at each try.

**Cause.** `iter_lines` there also splits at such letters.

**Fix.** The client splits the bytes at line feeds.

**Test.** `tests/api/test_lines_of_events.py`.
