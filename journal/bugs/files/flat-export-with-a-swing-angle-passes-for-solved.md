# A flat export with a swing angle passed for solved

`flat-export-with-a-swing-angle-passes-for-solved`. A model that tested 0.9.0 found it.

**How it showed.** A tie of 252 MW was published at 0.

**Cause.** The swing bus's angle is a setting, which a flat start keeps. One angle other than 0 was the whole test.

**Fix.** [Flows come only from voltages that balance](../../decisions/files/flows-from-voltages-that-balance.md).

**Test.** `tests/importer/test_unsolved_exports.py`.
