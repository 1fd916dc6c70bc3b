# A capacitor bank that was off was said to step down

`idle-raw-capacitor-is-said-to-step`. A model that tested 0.9.0 found it.

**How it showed.** `moves` listed it as going from 1 to 0, a position that the file lacks.

**Cause.** RAW's positions count from 1, with 0 MVAr among them, and the solver added its implied position 0 beside that.

**Fix.** Position 0 is implied only where no row gives nothing, or where the shunt stands at it. Stored states keep their moves.

**Test.** `test_a_bank_that_is_off_takes_no_step_down`.
