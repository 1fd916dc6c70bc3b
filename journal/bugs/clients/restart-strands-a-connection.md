# A replica that restarted itself left a client waiting for ever

Bug `restart-strands-a-connection`, found by a model helper, when one run in four of the test for
[an emptied folder](../storage/folder-emptied-under-a-running-replica.md) waited 130 s for an answer on health.

**Cause.** The restart marks every descriptor to be closed, and then replaces the program. The other threads run until then, so a connection that
was accepted in between stayed open in a program that knew nothing of it.

**Fix.** The restarting thread takes a table of descriptors of its own, in the same call. Later ones are in the other table, which ends with its threads. It costs nothing.

**Test.** `tests/node/test_stops_and_restarts.py`, which holds the process in that moment.
