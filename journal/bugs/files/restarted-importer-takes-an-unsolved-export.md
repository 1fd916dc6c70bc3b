# A restarted importer took an unsolved export

`restarted-importer-takes-an-unsolved-export`. A model that tested 0.9.0 found it.

**How it showed.** The running importer refused a flat export, and after a restart published its tie of 252 MW at 0.

**Cause.** Voltages were required only once a file had had them, and that was remembered in memory.

**Fix.** Each export is judged alone. [Flows come only from voltages that
balance](../../decisions/files/flows-from-voltages-that-balance.md).

**Cost.** A feed that never had voltages is refused while it has a closed tie to a non-member. Its flows there were false.

**Test.** `tests/importer/test_unsolved_exports.py`.
