# The transport between replicas

**Problem.** All traffic is one-way messages that may be lost, over mutual TLS, among 42 replicas. We expected some
4,000 messages per snapshot. On `stitched-62k` one replica's counter showed about 580 per snapshot on a busy machine,
which would make over 20,000 in all. So the fixed cost of a message matters more than its size.

## One message

`experiments/transport/transport_cost.cpp`: two processes on loopback, 32 virtual cores, load average 8, one run.
Microseconds of CPU per message, both ends together.

| Carrier | 1 kB | 15 kB | 200 kB |
|---|---|---|---|
| The node's gRPC stream, one message at a time | 243 | 385 | 1,974 |
| The same, 16 in flight | 31 | 99 | 1,288 |
| One gRPC call per round trip | 117 | 156 | 684 |
| Bare TLS, blocking sockets | 36 | 61 | 423 |

The first two rows include the hops between the protocol and network threads, and copying through protobuf. The last
two have neither, so they are floors and not rivals.

- The guess that streams are far cheaper than calls holds only when messages queue up and share a frame.
- `strace` shows why a lone message is dear. Besides four thread wake-ups, gRPC 1.51 answers every message on a stream
  with a 48-byte write, in size a window update, which wakes the sender again. A 4 MB window does not stop it.
- The first version of this experiment ran both ends in one process, where they share gRPC's one poller, and made its
  calls through the callback API. Calls then looked three to four times dearer.

## The whole federation

`experiments/transport/bare_tls_transport.cpp` carries the same frames on Boost.Asio's TLS streams, and links as
`tieline_bare_tls`. `compare.py` on `stitched-62k`, 32 cores with nothing else running, three alternating runs on each
commit, the same allocator for both carriers. Other tenants of the host moved times by about 15%.

| Commit | Carrier | Network threads, CPU-s per snapshot | Median latency, s | Memory, GB |
|---|---|---|---|---|
| 746218c | gRPC | 9.1, 9.2, 7.9 | 1.72, 1.71, 1.46 | 2.93 |
| 746218c | Bare TLS | 5.3, 5.2, 5.2 | 1.54, 1.46, 1.45 | 2.62 |
| d118143 | gRPC | 7.8, 8.3, 7.6 | 1.72, 1.84, 1.65 | 3.48 |
| d118143 | Bare TLS | 4.0, 4.7, 4.0 | 1.43, 1.68, 1.39 | 3.06 |

**Decision: gRPC streams, for now.** They bring keepalive, name lookup, reconnection and flow control, which the
experiment lacks. They cost 3.5 CPU-seconds per snapshot and 0.35 GB more, while the solver takes over 30. Even bare
TLS spends 4, so the number of messages must fall first. If the gap is still large after that, switch: nothing outside
`src/node/transport` knows of gRPC.

## Short messages behind long ones

A long envelope goes in pieces of 64 KiB, and short ones pass between them. `behind_bulk.cpp` sends 8 MB through a
token bucket on loopback (`tc tbf`, BBR, no added delay, as the kernel had no `netem`):

| Link, queue | The 8 MB took | A short message waited, median and worst |
|---|---|---|
| 100 Mbit/s, 50 ms | 0.78 s | 17 ms, 28 ms |
| 10 Mbit/s, 50 ms | 6.9 s | 117 ms, 175 ms |
| 10 Mbit/s, 500 ms | 6.9 s | 165 ms, 174 ms |

The same runs checked the byte counter. It said 8,020,326. The interface carried 8,461,353 bytes in 8,229 packets, both
ways, which is 8,033,445 without their 52-byte headers: 0.2% more.

## Smaller choices

- One connection per pair carries both directions. A heap profile put gRPC and TLS at about 10 MB for 41 peers, so a
  connection each way would have added some 0.4 GB to the federation.
- With a ping every 5 s, 42 idle replicas used 0.23 cores, and 0.11 in a second without pings. At 10 s they use 0.16.
- gRPC starts 35 to 80 threads of its own on 32 cores, in every process. They stay asleep.
- A server must trust all centers' authorities, so TLS alone accepts a certificate that center A issued in B's name.
  The listener therefore checks the signature again, against the named center's authority alone.
