# A study's body of rows wedged a replica

`study-body-of-rows-wedges-a-replica`. A model tester of the guards found it.

**How it showed.** 240,000 rows as a JSON list took 17 s to refuse, and blocked reads.

**Cause.** The JSON parser with a callback goes through the whole parent list at each object's end.

**Fix.** `read_json_object` first checks depth and count in one pass that keeps nothing. All JSON bodies use it. Ranks
and approvals are parsed off the protocol thread, and a study whose client has left is not parsed.

**Cost.** Each body is read twice.

**Test.** `tests/api/test_costly_calls.py`.
