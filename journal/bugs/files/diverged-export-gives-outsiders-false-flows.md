# A diverged export set the flows to non-members

`diverged-export-gives-outsiders-false-flows`. A model that tested 0.9.0 found it.

**How it showed.** A non-member that drew 250 MW was published as delivering 27, and an overload was gone.

**Cause.** An export counted as solved if any angle was not 0.

**Fix.** [Flows come only from voltages that balance](../../decisions/files/flows-from-voltages-that-balance.md).

**Test.** `tests/importer/test_unsolved_exports.py`.
