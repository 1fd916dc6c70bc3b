# Starting hundreds of replicas

> What grew with the square of the replicas?

**Partly superseded** by [Hubs](../network/hubs.md).

300 replicas on one machine should be healthy within 20 s. They were not after 50 s, nor did they get closer: handshakes timed
out and began again. There are 45,000 connections, so each millisecond that one takes is 45 s of CPU.

| What grew with the square of the replicas, or faster | Cure |
|---|---|
| Each end checked its own chain and sent its authority, which the other parsed. A parse takes 172 µs in OpenSSL 3.0, and a signature 80 | It is not sent, and a certificate is parsed once less |
| The host's OpenSSL settings preferred P-384, which has no fast code | In `5aa2bcd` the dialer offered X25519 first on loopback, and the figures below have that. It was taken back: the order of curves is the administrator's to set, and a fixed list would outlive any policy |
| A handshake that waited 5 s for a core was begun again | 30 s on loopback |
| All poll all every half second, and take 2 s of silence for absence, so a busy machine never had a cold quorum | Those times grow with the number of replicas, from 64 on |
| All begin a cold ballot within 20 ms of each other | They take random turns, from 64 on |
| Every new certificate has every connection's looked up, 3% of the CPU | Not cured. Only that replica's need be |

| | Replicas | CPU, s | Healthy after |
|---|--:|--:|---|
| Before | 90 | 73 | |
| The first cure | 90 | 67 | |
| The first three | 90 | 44 | |
| The first three | 300 | Over 570 | Not in 70 s, on 8 cores of its own |
| The first five | 300 | 462 | 39 s, on 32 cores that other programs kept at a load of 29 |
| Without the second, at `9b43c2b` | 300 | | 25 s, on 32 Zen 5 cores that were nearly idle. The aim is missed |

The study was `tieline synth --areas 100 --buses 3000 --ties 300 --contingencies 100`. The floor for the connections is about 1.2 ms at each end, or 110 s. I first blamed the parsing, which was the smallest part.
