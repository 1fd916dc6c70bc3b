# A gap in an SV invents the flow to a non-member

`gap-in-an-sv-invents-a-flow`. It was found by a model tester of the CGMES feed.

**How it shows.** A tie exports 184 MW. With no voltage at its far end, it is published as importing 184 MW, and the
importer says nothing. After an export with the same EQ and no SV it is published with 0 MW, with a remark, and so are
later SSHs.

**Cause.** `_has_voltages` is content with any one voltage, and `start_buses` gives the others 1 pu at 0 degrees. Any
EQ, even an unchanged one, clears `was_solved`.

**Fix.** A closed tie with a voltage at one end only has no flow. A single import names it, and `--watch` refuses the
export if the charter does not pair that tie. An EQ that has not changed no longer excuses a missing SV.

**Limit.** An export with a changed EQ and no SV equals a fresh import: the tie carries nothing, with a remark.

**Test.** `tests/importer/test_gaps_in_an_sv.py`, the tester's own cases, which failed without the fix.
