# A stray switch turned the narrow tolerances off

`debug-switch-turns-the-tolerances-off`. A model tester of the solver's fixes found it. It was never released.

**How it showed.** With the variable `OLD` set, the two wrong answers on feeders came back.

**Cause.** A switch that had served to compare the old tolerances with the new was committed.

**Fix.** It is gone.

**Test.** `test_protocol_and_solver_code_has_no_io_clock_or_thread` now refuses `getenv` too.
