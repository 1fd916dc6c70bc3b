# A study's clients missed a collapse once settled

`study-clients-miss-a-collapse-once-settled`, found by a model tester of the clients.

**How it showed.** A study whose change makes an outage collapse once a relay acts reads as all solved in the command and console.

**Cause.** Studies had their own renderers, which knew one stage.

**Fix.** The command shares `outages_text.cpp` with `show`, the console merges both stages, and Python's `Study` has `settled_counts`. All show the
cautions.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
