# Reads that never go backwards

> How does `latest` rise, whichever replica is asked?

## The problem

A center's replicas learn the ledger's decisions at different moments, and a client may ask any of them. `latest` must
not go backwards. There is a quieter case too: replica A says that snapshot 2 is published, the client moves to replica
B, and B says 404, or gives snapshot 1 as the latest.

The vault keeps a *read position* on a majority of the center. The question was which reads must raise it.

## Options

1. **Only `latest` raises it.** Nothing is added to the publish latency, since clients wait for a snapshot and read it
   by ID. But then the position does not cover what was shown by ID, and B has no way to know that its 404 is wrong.
   Tried, by making `Horizon::before_showing` return at once: `ALaggingReplicaNeverDeniesWhatASiblingHasShown` fails.
2. **B asks the ledger to catch up and waits a fixed time before a 404.** Not built. It is right only while messages
   are quick, which is when nobody lags.
3. **Every answer that shows a new solution raises it first**: a snapshot's state, a solution by ID, an event, the
   status. B reads the position from a majority before it says "there is none", and catches up or answers 503.

Option 3 puts a sync on a majority into the publish latency, once per solution and replica asked. Timed inside the
replicas, over 100 snapshots of three centers (300 raises), on 32 cores at a load average near 130: median 3.1 ms, 90th
percentile 4.9 ms, worst 12.7 ms. That is under 1% of the half-second goal, and the solution is fetched and parsed
meanwhile. Option 3 was chosen.

A replica without its majority must still serve by ID. It offers the position, and shows the solution even if nobody
answers. So the promise is about what was shown by a replica in touch with a majority; `latest` itself has no such gap.

`latest` answers with the solution *at* the agreed position, not with the replica's newest, which may have been decided
after the majority answered and is then known to nobody else.

## A wrong guess

The desk first relied on the vault's own bound, "every call ends within a bounded time", and all simulated tests passed,
since they waited minutes of virtual time. On real processes, with two of three replicas paused or killed, the bound
turned out to be 10 s, equal to the commands' timeout. `status` and `show --allow-stale`, which exist for that very
situation, both reported that no replica answered.

| Lone replica: `status`, `show`, `show --allow-stale` | Siblings paused | Siblings killed |
|---|---|---|
| With the vault's patience | timed out at 10 s | timed out at 10 s |
| With the desk's own: 2 s, or none if the links are down | 2.04 s | 0.045 s |

Writes keep the longer wait, since a write that rides out a short stall saves its client a retry. The simulated test now
bounds the time as well as the answer.
