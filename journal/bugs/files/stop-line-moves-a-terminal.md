# Closing a converter's breaker got every snapshot refused

`stop-line-moves-a-terminal`. A model that tested 0.9.0 found it.

**How it showed.** With the breaker open in the model, a snapshot that closed it ended `late`.

**Cause.** A line with a dark end is out, so the cut-off terminal was moved to the other's bus. The model's islands were then chosen by a
bus that the snapshot's terminal did not have.

**Fix.** A terminal is off, alone or running, and never moves. Only the rebuilding of earlier solutions still moves it.

**Test.** `tests/solver/test_bays_at_borders.py`.
