# A lossy link

> What should a connection do when it loses packets at random?

**Problem.** With 5% loss at one center, a snapshot should take at most 1.5 times as long as usual.

The study was 8 centers of three replicas, with 6,000 buses, 240 ties and 400 outages. All replicas were 40 ms apart, in network namespaces on six
cores of a busy machine. Each row is one run of 7 snapshots without loss and 15 with it.

| Seconds | No loss, median | With loss, median | Worst |
|---|--:|--:|--:|
| Reno | 1.09 | 3.15 | 4.21 |
| Reno, with a least retransmission timer of 20 ms | 1.09 | 2.94 | 3.98 |
| BBR always, with that timer | 0.91 | 1.79 | 2.62 |
| **BBR and a timer of 50 ms, on a connection that loses over 1%** | 0.87 | 1.93 | 2.89 |

**Wrong guess.** I expected the 200 ms that a lost last segment waits to be the cost. It was Reno's window, which such loss holds at about five segments.

Reno stays for sound links, where [it did better](one-pace-for-all-connections.md). The switch needs `bbr` in `net.ipv4.tcp_allowed_congestion_control`.

**The aim is missed,** at 2.2 times. Nearly every exchange with that center loses a segment, and waits a round trip for it. Only redundancy would hide that, and it was not built.
