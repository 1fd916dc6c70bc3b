# A low ID stayed pending past its deadline

Bug `low-id-stays-pending-past-the-deadline`, found by a model tester of the record against every promise, and by one of
the core's protocols.

**How it showed.** One of 14 centers submitted an ID below the latest solution. It was `pending` for 14 s, with a
deadline of 5 s.

**Cause.** A replica waited 400 ms for each one ahead of it in the order, although only its own center had heard of the
snapshot.

**Fix.** Once nobody has inquired for two turns, all the remaining replicas share three more, in their order. So the
first inquiry comes within 2 s however few know that it is due, also for tied rivals. Each inquiry that is heard begins
that wait anew.

**Not chosen.** Counting only siblings. When all centers know of the snapshot, one replica of each would inquire and
propose at once.

**Cost.** If the first in order all stay silent, several may inquire at once.

**Tests.** `Deadline.AnIdBelowTheLatestThatOneCenterSubmitsIsSupersededInTime`, and the test in `tests/round/test_deadlines.py`.
