# Commands waited a cycle at a paused replica

`commands-wait-a-cycle-at-a-paused-replica`, found by a model tester of the clients.

**How it showed.** While the first replica is paused, most commands take 30 s each, where show takes 5 s.

**Cause.** Their first call had the long timeout.

**Fix.** Before its first long call, the client finds a replica that answers a short one. `submit --model` does so too.

**Cost and limits.** One more round trip.

**Test.** `tests/cli/test_viewing_commands.py`, which fails with 0.7.0.
