# A CGMES feed sent nothing to non-members

`cgmes-feed-drops-the-flow-to-outsiders`, found by a model tester of the clients.

**How it showed.** With `--area` and `--watch`, an export with EQ, TP, SSH and SV was published with 184 MW on a tie to
a non-member. The same file again was published with 0 MW. The importer said once that the file holds no solution.

**Cause.** `Export.of` in `cgmes/exports.py` passes over an SV of voltages alone unless the EQ or TP has changed, since
voltages are only the solver's start. But `keep_area` takes the flows to non-members from them.

**Test.** `tests/importer/test_solved_voltages_of_later_exports.py`.
