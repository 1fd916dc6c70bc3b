# A list with the word Contingency was read as a .con file

`list-that-says-contingency-is-read-as-con`. A model that tested 0.9.0 found it.

**How it showed.** Lists with tabs or a title were refused with messages about PSS/E statements.

**Cause.** The format was guessed from one word.

**Fix.** A list with Tieline's header is Tieline's.

**Test.** `tests/importer/test_con_files.py`.
