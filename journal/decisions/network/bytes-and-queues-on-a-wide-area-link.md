# Bytes and queues on a wide-area link

> Where does the time go when links are slow?

All figures are from 42 machines of 4 cores, each replica behind 20 ms and 33 Mbit/s towards all others, siblings
included, on the uneven study of 62,000 buses. Runs were short (4 to 25 snapshots), and medians of like runs differ by
about 0.2 s.

## The problem

The first run took 7.2 s, and a list of 30,000 outages missed a deadline of 120 s. I expected the equivalents to be the
cause. Counting bytes by kind of message showed otherwise:

| MB per snapshot, all replicas, before compression | At first | After steps 1 and 2 |
|---|---|---|
| Seals, to siblings | 108 | 18 |
| Equivalents, passed on to siblings | 38 | 10 |
| Details, to siblings | 20 | 16 |
| Equivalents, between centers | 17 | 5.2 |
| Blobs fetched from siblings | 8.9 | 0.04 |
| Questions about outages | 6.7 | 6.6 |
| Jacobians of the base case | 1.4 | 1.4 |
| Manifests | 1.3 | 1.2 |

## What was kept

1. **A vault's write keeps its place in the queue.** Its retry carries no blobs, so it was short and passed the seal. The
   sibling then asked for the blobs, 85 times per snapshot. Pages of the vault's log could start a second fetch the same
   way. Both now wait behind long messages, a long reply is not repeated while it may be crossing, and long messages to
   siblings are compressed unless they stay on loopback.
2. **Rounded Jacobians.** Each row is counted in steps of a power of two, 5 bits below its median coupling. Row sums stay
   exact, and owner and area read the same bits. In one process, for one snapshot:

   | Bits below the median | Equivalents, MB | Questions and answers, MB |
   |---|---|---|
   | 20 | 12.1 | 6.77 |
   | 6 | 5.6 | 6.91 |
   | 3 | 4.2 | 7.81 |

   The first Jacobians of the base case are rounded too: 1.9 MB became 1.1, still in 4 exchanges. Hard outages and the
   base case's surer rungs keep every bit. Steps 1 and 2 together took the median from 7.2 s to 2.7.
3. **Patience learns from false alarms.** A burst fills a link's queue for some 300 ms, faster than a mean round trip
   follows. With packets of 1,500 bytes there were 15 silent replicas and 21 hedges per snapshot with no fault. Now there
   are 1 to 3 of each. The median hardly moved (3.08 s to 2.98), but at 3.3 Mbit/s per replica the attempts had replaced
   each other for two minutes without a solution, and now one is published in about 25 s. The transport was replaced
   between those runs, so this step may not deserve all the credit. The price is that a pause is noticed up to twelve
   round trips late.
4. **Only the new moves of a path travel.** At 40 centers one snapshot took 46.8 s where the others took 10. A hard
   outage's every question repeated its whole path, to 39 centers. The same snapshot now takes 18.5 s, and the busiest
   center's mean fell from 143 MB to 22.

## What lost

- **A seal to a bare majority first** (`experiments/wide-area/seal-to-a-majority-first.patch`). It should have halved the
  0.5 s that a lead spends sending. The median was 2.73 s against 2.67: readers at the third replica fetched the blobs
  that it lacked, 35 times per snapshot, over the same link.
- **Cubic in place of BBR**, with slow start after idle off: 2.89 s against 2.67.
- **Blaming the test network.** The first runs used packets of 60 kB, and I took the false alarms for an effect of that.
  With 1,500 bytes they became ten times more frequent. The published figures use 1,500.

## Not tried that day

These were built later: see [one pace for all connections](one-pace-for-all-connections.md) and
[keeping bulk off the critical path](../snapshots/keeping-bulk-off-the-critical-path.md).

With siblings behind the wide-area cap, 2.8 s go to: the base case and spreading its 44 kB result, 0.8; equivalents, 0.3;
outages, 0.6; manifests, 0.4; the seal, 0.45; the ledger, 0.25. The next steps would be to send ties' flows with the
manifests and not with the base, to let siblings build the seal from details they already hold, and to pace a replica's
own sending so that probes and answers go first. With siblings on a local network the same snapshot takes 1.2 s, and the
long lists wait for the chain of exchanges of one outage near collapse.
