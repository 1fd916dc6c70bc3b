# Writes that were refused at the door were not logged

`forbidden-calls-are-missing-from-the-audit-log`. A model tester of the guards found it.

**How it showed.** Six writes with a valid token got 400, 403, 413 or 415, and left no entry.

**Cause.** Only calls that were served made entries.

**Fix.** The connection tells the router of every refusal, and it logs those of writes with a known token, withdrawn
ones too. Beyond 20 a minute, one token's refusals share an entry.

**Tried or weighed.** Slowing the sender bounds nothing, since it can hang up and call again.

**Test.** `tests/api/test_write_gate.py`.
