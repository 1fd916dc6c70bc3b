# A forecast's own second try was called overtaken

`repeated-forecast-is-called-overtaken`. A model tester of the record of clients' requests found it while 0.8.0 was
being made.

**How it showed.** The same rank and rows got 409, after a solution with another model.

**Cause.** The stored value names the model in use, and whole values were compared.

**Fix.** The rows are compared, and a repeat confirms the value that is there.

**Test.** `tests/study/test_repeated_forecasts.py`.
