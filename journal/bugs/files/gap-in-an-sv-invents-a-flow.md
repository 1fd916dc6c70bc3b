# A gap in an SV invents the flow to a non-member

`gap-in-an-sv-invents-a-flow`. It was found by a model tester of the CGMES feed. **It is still open.**

**How it shows.** A tie exports 184 MW. With no voltage at its far end, it is published as importing 184 MW, and the
importer says nothing. After an export with the same EQ and no SV it is published with 0 MW, with a remark, and so are
later SSHs.

**Cause.** `_has_voltages` is content with any one voltage, and `start_buses` gives the others 1 pu at 0 degrees. Any
EQ, even an unchanged one, clears `was_solved`.

**Test.** `tests/importer/test_gaps_in_an_sv.py`, which is expected to fail.
