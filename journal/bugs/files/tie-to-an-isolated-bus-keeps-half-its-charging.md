# A tie to an isolated bus kept half its charging

`tie-to-an-isolated-bus-keeps-half-its-charging`. A model that tested 0.9.0 found it.

**How it showed.** With `--area`, a bus was published at 1.054 pu, where the whole file gives 1.001.

**Cause.** The far bus was switched off by its type alone. The tie got no flow, but stayed closed.

**Fix.** A tie whose far bus is isolated is open, as the line is in the whole file.

**Test.** `test_a_tie_to_an_isolated_bus_is_open`.
