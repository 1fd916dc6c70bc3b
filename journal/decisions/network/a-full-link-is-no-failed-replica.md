# A full link is no failed replica

> With no fault at all, `areas-70k` took 1,300 replicas for silent in each snapshot, and did a third of its hard outages twice. Congestion is now judged for a whole center.

All runs had 52 machines, twelve of 8 cores and forty of 4, 40 ms and 100 Mbit/s apart. A center's three replicas shared one. The deadline was the default.
Each row is one federation, and its figures are the mean of the one to three snapshots after the first. All of these were hurried, so the outages without a solution say more than the times do.

## The problem

The events of a calm run showed 3,400 calls sent again for silence, and 20 replicas that stepped aside as distant. A log of each suspicion gave the cause.

- Of 4,041 silences in two snapshots, ten were between siblings. The center with the longest list was the target of 712.
- Half ended within 0.8 s, and a tenth took over 3 s. The caller's own queue was empty, and its ticks were on time.
- Over the first five federations, that center's kernel had 52,659 retransmission timeouts, and a middling one 1,697. Three uplinks each pace themselves, and together overflow the link that they share.
- Two thirds of the silences fell in the first six seconds of a snapshot, when the equivalents and the first batches leave.

A timeout stalls one connection while its siblings' flow, which is just what a failed replica looks like. The work that moved then had its equivalents fetched again over the same link.

## Options

| Program | Mean center, MB | Largest | Hard outages begun | Without a solution | Equivalents end, s | First snapshot |
|---|--:|--:|--:|--:|--:|---|
| 0.9.0 | 59 | 227 | 774 | 374 | 7.7 | late |
| `5ca7d3b3`, in two runs | 66, 58 | 278, 235 | 848, 763 | 407, 358 | 7.1, 10.3 | late, late |
| It, and no replica is ever distant | 56 | 172 | 680 | 252 | 4.0 | 29.6 s |
| It, and another center's replica is silent only after 3 s | 54 | 210 | 612 | 242 | 3.5 | 29.1 s |
| It, with both at 5 s and no call doubled for lateness: the bound | 43 | 114 | 565 | 239 | 1.7 | 26.1 s |
| **All three only behind a congested link,** learnt from late replies | 42 | 109 | 608 | 229 | 2.0 | late |

The last row also has the shorter chains and the head start of `c84d7331`. It repeated 10 calls in a snapshot, for 3,700. Its first snapshot was late, since the burst comes before anything is learnt. So a
replica now takes none for distant until it has seen one snapshot end. [The final runs](../testing/speed-of-0-10-0.md) have that, and published their first snapshot in 24 s. So did 0.9.0 on those machines, in 27. Presuming congestion for silences too was tried, and
undone: one stalled connection then held an equivalent up for 7.7 s, where a test asks for one.

In the simulator, with four of 22 centers behind stalling connections, two snapshots repeat 4 to 21 calls, and 180 to 250 without the rule (`tests/round/congestion_test.cpp`).
My first three versions of that test passed without the rule. They had `hubs = 0`, and the simulator's connections then ignore `extra_delay`.

A center counts as congested once a majority of its replicas have each replied later than one lost packet explains. A slow or cut-off minority therefore never does.

## What it costs

Behind a congested link, a replica that has lost only its links to other centers keeps its work for up to an eighth of the deadline, and a slow one keeps it for good, as it does in a first snapshot.
A paused or dead one is reported by its siblings as soon as before. Sixteen centers or fewer are untouched: `faults-65k` had one false silence in two snapshots.

## Wrong guesses, and what is left

I first blamed the cores, since several machines were full. The stalls of the protocol threads were under 70 ms in 99 of 100 silences.

A longer patience that is learnt from the delays themselves was not built. It would learn from a slow minority too, and then never move that minority's work.

The link still overflows. Siblings that share one pace would end that, and were not tried.
