# Replicas that are up but cannot work

> What does a starting or half cut-off replica cost?

A dead replica costs nothing, since its links are down. Two kinds of live one cost far more.

## One that is starting

**Problem.** While an empty disk caught up behind 1,000 solutions, the slowest snapshot took 0.2 to 0.4 s against 30 ms.
I suspected the copying: its syncs, or its reads on the siblings' protocol threads. It was neither. The slow snapshots
came before the copying began. A starting replica has its links up, so the others chose it as combiner or worker, and it
dropped their messages. Each of them then waited out its patience, 80 to 250 ms.

| Option | Slowest snapshot during the return | |
|---|---|---|
| As it was | 218 ms | |
| It answers every message with `starting`, and the receiver takes it for silent | 66, 72, 81, 108 ms | Calls moved on only at the next tick of 20 ms, once for each step that met it. |
| The same, and the receiver reviews its calls at once | 46, 56, 71 ms | Chosen. In the same runs the slowest before the loss was 44 to 54 ms. |
| It answers `stranded`, which needs no new field | Not built | A stranded replica counts as answering, so a center whose replicas are all starting would not be named at the deadline. |
| Everyone distrusts a link that was down until a probe is answered | Not built | Nobody watches between snapshots, and that is when most restarts happen. |

These are runs of `python3 -m bench.rejoin` on a shared machine at a load of 17 to 40, with all nine replicas on one
disk. What remains is slower syncs on that disk, at every center alike. In the simulator a starting combiner costs at
most 21 ms.

Reading that path showed another cost. A starting replica kept a task for every ledger entry that it learned, to settle
it in the vault, and ran them all in one step: a million tasks after a year. They were not needed, since the vault reports
what it takes to be undecided.

## One that has lost a center

**Problem.** A replica cut off from one center still reaches a quorum and answers every probe. It cannot tell the cut from
a pause of that center, in which case waiting is right. So the solve stalled until the fallback, a fifth of the deadline.

Somebody else has to say whether the center is there.

| Option | Verdict |
|---|---|
| It lists its lost centers in replies, and each caller compares with its own view | A caller hears a waking center about when the replica does, and would take a stale complaint for a cut. Every pause would end in doubled work. |
| It asks its siblings, and calls itself `stranded` if one has just heard that center | Chosen. Nothing new crosses between centers, and all that follows from `stranded` was there. |

A sibling vouches only for what it heard in the last half patience, while the asker has waited one and a half, so a paused
center is never vouched for. My first version asked every 80 ms, the usual pace among siblings. On a fast network that
is longer than the half patience, and the sibling's word was always too old. It now asks at every tick, for 2 s.

In the simulator, at a round trip of 40 ms, cutting the combiner off from one center costs at most 0.9 s, where the
fallback takes 6 s at the default deadline. A killed combiner may cost about as much, since its work is done again. The
fallback stays, for a replica whose probes get through while its requests do not.
