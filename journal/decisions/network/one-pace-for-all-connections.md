# One pace for all connections

> Why did 189 kB take 363 ms on an idle link?

Unless it says otherwise, a figure is the median of 9 to 30 snapshots of the uneven study, *apart*: on 42 machines, each
behind 20 ms and 33 Mbit/s. *Together* is one center to a machine, with 100 Mbit/s. Like runs differ by about 0.05 s.

## The problem

With [the bulk out of the way](../snapshots/keeping-bulk-off-the-critical-path.md) a snapshot still took 2.4 s, though no replica's
bytes needed more than 0.8 s of its link. I had been reasoning from totals of bytes. A trace of every message
(`experiments/wide-area/trace-every-message.patch`) showed what totals cannot: a lone Jacobian of 189 kB took 363 ms on
an idle link, where 65 would do. Thirteen manifests of 25 kB left together, and arrived between 72 and 308 ms later.

The kernel's statistics gave the reason. The link's buffer held about 50 ms. Each burst over 13 to 41 connections
overflowed it, and 5 to 20% of the bytes were sent again. Every connection then remembered its share of that crush, 0.5
to 2 Mbit/s, and kept to it when it was alone. TCP has no notion that forty connections are one sender.

## Options

| | Apart, s | Together, s |
|---|---|---|
| Each connection for itself, BBR | 2.38 | |
| The same, Cubic. Windows fell to 5 to 14 segments. | 2.51 | |
| One pace for all, BBR | 1.51 | 1.06 |
| One pace for all, Cubic | 1.48 | 1.02 |
| **One pace for all, Reno** | **1.45** | **0.96** |

The uplink lets one frame of about 4 ms leave at a time, and keeps no more than a round trip and 15 ms under way. Since
the queue is now in the process, it can be ordered: short messages first, details late, repairs last. Reno wins because
it does least. BBR also gave one to three false alarms of silence per snapshot, and Reno almost none. I put that down to
its periodic drain to four packets, but did not confirm it.

A setting for the link's speed would have been 30 lines, against 200 for the estimate. It was rejected on paper: the
default would have stayed slow, and siblings that share a link have no fixed share of it.

## Where the estimate starts

A burst that is over within a round trip shows only a lower bound of the speed. So a small center never learns it.

| Starts at | Apart: median, worst | Together: median, worst | |
|---|---|---|---|
| 8 Mbit/s | about 1.5 | 1.05, 1.26 | Small centers stayed at 8 to 11, and were slow as combiners. |
| 100 Mbit/s (`experiments/wide-area/start-at-full-speed.patch`) | 1.59, 1.78 | 1.01, 1.64 | Unpaced bursts again. |
| **24 Mbit/s** | 1.51, 1.78 | 1.06, 1.23 | |

These three ran with BBR. They differ little, and I kept the middle one. On a link of 3.3 Mbit/s it costs the first
snapshot after a start: 23 s, against 13 to 16 later.

## What I got wrong

- **The estimate ran to 50 Mbit/s on a link of 33.** Acknowledgements come in bunches. Measuring over a round trip and
  30 ms, and allowing a queue of 15 ms in place of 20, left it at about 42, which the buffer absorbs.
- **Small senders never saw their overflow.** Once the kernel had given their packets up for lost, nothing counted as under
  way, and the uplink stopped reading those sockets before the retransmissions showed.
- **Pacing in the process has a price.** A replica that is stopped for nine tenths of the time used to fill its sockets
  in its 10 ms, and now idles its link. See [what a failed replica cost](../snapshots/what-a-failed-replica-cost.md).

## With loss

At 100 ms, 0.5% loss and 10 Mbit/s per center, Reno's windows are small, and BBR should win. Apart it took 12 and 17 s,
and Reno 13, 16 and 16: too few snapshots to tell. I did not build a switch between them. A fast link with much random
loss is the case that I would expect to suffer, and it was not measured.

## When the route grows longer

I once added the 40 ms after the replicas had connected over 1 ms, and took the result for a regression: 2.39 s apart,
with two needless hedges in a snapshot. Restarted, the same program took 1.47 s. I blamed the kernel's least round
trip, which it keeps for 300 s. That was a third of it. Whether a connection is paced at all was settled once, when it
opened, so it would never have recovered: 2.39 s is the first table's "each connection for itself". And the rounds kept
the least time of their own probes for good, so they went on taking the siblings for near.

| Where to learn of a longer route | |
|---|---|
| The least of the kernel's smoothed round trips, over some seconds | Delayed acknowledgements add 40 ms on an idle link, and our own queue adds to it on a busy one. Not built. |
| Dialling again, which resets the kernel's memory | It loses messages, and needs a cause for suspicion, which is the same problem. Not built. |
| **Pings in the frames** | Sent only while nothing of ours is under way, on any connection. Both ends subtract the time that the frame lay unread, which the kernel knows. An older replica ignores them. |

One echo that is no longer than before clears the doubt, and one that is shorter counts at once. So a queue that is not
ours can mislead only while it stands. A replica that never stops sending learns nothing until it does.

`python3 -m experiments.transport.longer_route` has 18 replicas behind 10 Mbit/s each, and 25 snapshots without a gap. One
run each, on a busy machine, in seconds:

| | After the rise: first six; median of the other 19 | After a restart: median |
|---|---|---|
| Before | 1.44 to 1.70; 1.58 | 1.33 |
| With pings | 1.55 to 2.11; 1.35 | 1.40 |

The snapshots during the change are slower than before. I take that for the uplink's first estimate, 24 Mbit/s, meeting a
link of 10, but did not trace it.
