# A step of a tie's second ratio registers a model

`ties-second-ratio-registers-a-model`. It was found by a model tester of the borders. **It is still open.**

**How it shows.** Four exports with four positions gave four models.

**Cause.** The tie's impedance follows that ratio. The half at the to end has a ratio of 1, so `changed_equipment` does
not take it for tapped.

**Test.** `tests/importer/test_edges_of_borders.py`, which is expected to fail.
