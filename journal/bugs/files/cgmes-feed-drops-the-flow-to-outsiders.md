# A CGMES feed sent nothing to non-members

`cgmes-feed-drops-the-flow-to-outsiders`, found by a model tester of the clients.

**How it showed.** With `--area` and `--watch`, an export with EQ, TP, SSH and SV was published with 184 MW on a tie to
a non-member. The same file again was published with 0 MW. The importer said once that the file holds no solution.

**Cause.** `Export.of` in `cgmes/exports.py` passes over an SV of voltages alone unless the EQ or TP has changed, since
voltages are only the solver's start. But `keep_area` takes the flows to non-members from them.

**Test.** `tests/importer/test_solved_voltages_of_later_exports.py`.

**Fix.** With `--area` every SV is read. An export without an EQ that has no SV, or one for nodes that the loaded TP
lacks, had the same wrong answer. It is refused if the model has had voltages and a closed tie is unpaired. Its TP still
counts for later exports. Keeping the last flows was rejected, since they would pass for measured ones. A whole export
without an SV still equals its fresh import, with the remark that it holds no solution.

The only other values that are taken from an SV are `SvInjection` and `poleLossP`, and an SV with either was always read.

A tie between members that is built after the charter is unpaired too, and nothing said so. The watch now lists the
unpaired ties by far area. Only an amendment pairs them.

**Cost.** With `--area`, each cycle parses its SV. A feed of SSH files alone, which sent 0 MW, must add the SV.
