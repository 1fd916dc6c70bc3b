# The stated size of a rounded list took all memory

Bug `stated-size-of-a-list-takes-all-memory`, found by a model that ran `malformed_test` on 900 fresh seeds.

**How it showed.** A question whose `Rounded.size` was spoilt took 64 GB.

**Cause.** A move's voltages and a question's tangent were restored to the size that they stated.

**Fix.** Each run of 16 values takes at least 6 bits, so a size that the code cannot hold is refused before anything is allocated.

**Cost.** None.

**Test.** `PathCode.RefusesASizeThatItsCodeCannotHoldBeforeItTakesTheMemory`.
