# A refusal suspected only healthy centers

Bug `refusal-suspects-only-healthy-centers`, found by a model tester who tried bad readings. One center's reactive load read -9999, and the refusal named a neighbour.

**Cause.** Areas that had met a nose of their own replaced those whose ties the snapshot moved most. A reading that drives voltages up folds the neighbour, and not its own area.

**Fix.** A fold now only chooses among the areas whose ties moved.

**Test.** `test_a_reading_that_drives_voltages_up_suspects_its_own_center`.
