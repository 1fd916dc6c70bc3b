# A step of a tie's second ratio registers a model

`ties-second-ratio-registers-a-model`. It was found by a model tester of the borders.

**How it showed.** Four exports with four positions gave four models.

**Cause.** The tie's impedance follows that ratio. The half at the to end has a ratio of 1, so `changed_equipment` does
not take it for tapped.

**Fix.** The importer remembers the ratio of the half that it cuts away, in `Model.far_ratios`. A tie is taken for tapped
if that has moved, and the snapshot states its impedance.

**Cost.** None. Until protocol 9 is active a step still takes a model, as any change of an impedance does.

**Test.** `tests/importer/test_edges_of_borders.py`, which also compares the result with that on a fresh model.
