# A model within the limit on bytes took gigabytes

`large-model-takes-gigabytes`. A model tester of the tools left the lead that three million unknown fields had no answer
in 15 s.

**How it showed.** Of the largest bodies for every route, only those for models took over 1 GB, or more than a second
each.

**Cause.** Reading costs by the row, value and name, and those can have two bytes. Several models were also read at
once.

**Fix.** Rows and values are counted before anything is kept, a MATPOWER case may have 10,000 names, and large models
take turns. Each text is freed once it has been read.

**Test.** `tests/api/test_worst_inputs.py`.
