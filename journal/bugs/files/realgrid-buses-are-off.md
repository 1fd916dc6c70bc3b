# RealGrid's buses were off, and the importer did not say why

`realgrid-buses-are-off`. A model that tested 0.9.0 found it.

**How it showed.** 57 buses were over 0.02 pu from the file's state, with no remark about them.

**Cause.** Three compensators are off in the SSH and draw 80 to 158 MVAr in the SV. The test of the balance skipped every bus with a running
unit.

**Fix.** P and Q are judged apart, with the stated output of units that cannot move it. [Flows come only from voltages that
balance](../../decisions/files/flows-from-voltages-that-balance.md).

**Test.** `tests/importer/test_unsolved_exports.py`.
