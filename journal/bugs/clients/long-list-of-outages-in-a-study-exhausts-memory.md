# A long list of outages took gigabytes

`long-list-of-outages-in-a-study-exhausts-memory`. A model tester of the guards found it.

**How it showed.** A study with 8 million IDs in 32 MB took a replica past 2 GB.

**Cause.** Nothing bounded the list, and it was copied five times.

**Fix.** A body may have 500,000 values, and the request is shared. That study now peaks at 72 MB.

**What remains.** An admin's model of 128 MiB can still take gigabytes to read.

**Test.** `tests/api/test_costly_calls.py`.
