# A refusal suspected only healthy centers

Bug `refusal-suspects-only-healthy-centers`, found by a model tester who tried bad readings. One center's reactive load read -9999, and the refusal named a neighbour.

**Cause.** The suspects were the areas that met a nose, or else those whose ties the first tangent moves most. Voltages that are driven up meet no nose, and that tangent moved the neighbour's ties eight times as far.

**Fix.** An area whose voltages become implausible on the curve counts as one that has met a nose.

From about -1e7 on, at a plant's bus, the area cannot follow its curve at all, and stays with that plant past its limit. If no area folds, one that has no legal state on the curve is now the suspect.
Suspecting the area that fails to take its step was tried first, but none fails.

**Wrong guess.** I first took a neighbour's fold for the cause, and let folds only choose among the areas that moved. No area folds in this case.

**Test.** `test_a_reading_that_drives_voltages_up_suspects_its_own_center`.
