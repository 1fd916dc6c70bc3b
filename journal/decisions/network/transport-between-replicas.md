# The transport between replicas

> What carries the messages, and at what cost?

**Problem.** All traffic is one-way messages that may be lost, over mutual TLS, among 42 replicas. We expected some
4,000 messages per snapshot. On `stitched-62k` one replica's counter showed about 580 per snapshot on a busy machine,
which would make over 20,000 in all. So the fixed cost of a message matters more than its size.

The transport was gRPC until b441a25, where the first experiments below build. Its sources are kept in
`experiments/transport/grpc`. "Leaving gRPC" says why it is now plain TLS streams.

## One message

`transport_cost.cpp`: two processes on loopback, 32 virtual cores, load average 8, one run.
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

`bare_tls_transport.cpp`, since grown into the node's transport, carries the same frames on Boost.Asio's TLS streams, and links as
`tieline_bare_tls`. `compare.py` on `stitched-62k`, 32 cores with nothing else running, three alternating runs on each
commit, the same allocator for both carriers. Other tenants of the host moved times by about 15%.

| Commit | Carrier | Network threads, CPU-s per snapshot | Median latency, s | Memory, GB |
|---|---|---|---|---|
| 746218c | gRPC | 9.1, 9.2, 7.9 | 1.72, 1.71, 1.46 | 2.93 |
| 746218c | Bare TLS | 5.3, 5.2, 5.2 | 1.54, 1.46, 1.45 | 2.62 |
| d118143 | gRPC | 7.8, 8.3, 7.6 | 1.72, 1.84, 1.65 | 3.48 |
| d118143 | Bare TLS | 4.0, 4.7, 4.0 | 1.43, 1.68, 1.39 | 3.06 |

**First decision: gRPC streams.** They bring keepalive, name lookup, reconnection and flow control, which the
experiment lacks. They cost 3.5 CPU-seconds per snapshot and 0.35 GB more, while the solver takes over 30. Even bare
TLS spends 4, so the number of messages must fall first. If the gap is still large after that, switch: nothing outside
`src/node/transport` knows of gRPC.

## Where the messages go

`count_by_kind.patch`, `stitched-62k`, a busy machine, snapshots of 1.8 s. About 15,400 messages in 14,600 frames.

| Kind | Messages per snapshot |
|---|---|
| Batch questions and answers | 4,290 |
| Probes and replies, between centers and among siblings | 2,160 and 1,170 |
| Details, one for each answer | 2,450 |
| Announcements | 1,180 |
| Equivalents and their requests, between centers and among siblings | 360 and 730 |
| Manifests and their requests | 400 |
| Vault, Newton steps, ledger | 340, 330, 290 |

The plan was to design most of them away. That failed: each large kind buys speed after a fault.

- **Probing a sealer's calls for manifests in turn** (`probes_in_turn.patch`) cut probes from 1,750 to 930 a snapshot,
  worth some 0.2 to 0.5 CPU-s under gRPC. Every test passed, but the 49 scripted faults of `tests/round` cost 37 ms more on
  average, and a lead paused while manifests were gathered cost 279 ms instead of 108. Not kept.
- **Bundling details** was not built. A replica answers about 50 questions a snapshot, so a bundle would have to wait
  tens of milliseconds to hold two, and a replica killed meanwhile would cost a whole new attempt.
- **Fewer announcements** would make one paused replica delay the pin. Not built.

## Leaving gRPC

With the probes halved, the Asio experiment still spent 2.6 CPU-s in its network threads against gRPC's 4.0. A profile
put more of the rest in waking threads and in malloc than in the cipher. So the streams now run on the protocol thread,
which saves two hand-offs per message. `compare.py`, 32 quiet cores, three alternating runs of ten drifting snapshots,
the same solver and no change to the probes. Medians per snapshot:

| Transport | Network and protocol threads, CPU-s | Latency, s | From `pinned` to `owned`, ms | Memory, GB |
|---|---|---|---|---|
| gRPC, b441a25 | 5.51, 5.48, 5.79 | 1.16, 1.20, 1.25 | 155, 157, 151 | 3.15, 3.14, 3.12 |
| **TLS on the protocol thread**, 56459b8 | 2.95, 2.96, 3.20 | 1.06, 1.08, 1.14 | 126, 123, 130 | 2.81, 2.84, 2.83 |

On two quiet cores (`taskset -c 0,2`, the client on them too, the second snapshot of each of three runs) gRPC took 10.9,
11.4 and 10.6 s, and TLS 9.3, 8.4 and 8.0 s. Either way 18 to 32 of some 3,500 calls were hedged.

What it costs: keepalive, redialling, name lookup and the version check are now ours, in about as many lines as driving
gRPC took. A frame is parsed and encrypted on the thread that answers probes, so a very long envelope delays those by
the time to copy it. The limit on the backlog went, since a busy protocol thread simply does not read.

## Short messages behind long ones

Measured under gRPC, with the same frames. It has not been repeated since.

A long envelope goes in pieces of 64 KiB, and short ones pass between them. `behind_bulk.cpp` sends 8 MB through a
token bucket on loopback (`tc tbf`, BBR, no added delay, as the kernel had no `netem`):

| Link, queue | The 8 MB took | A short message waited, median and worst |
|---|---|---|
| 100 Mbit/s, 50 ms | 0.78 s | 17 ms, 28 ms |
| 10 Mbit/s, 50 ms | 6.9 s | 117 ms, 175 ms |
| 10 Mbit/s, 500 ms | 6.9 s | 165 ms, 174 ms |

The same runs checked the byte counter. It said 8,020,326. The interface carried 8,461,353 bytes in 8,229 packets, both
ways, which is 8,033,445 without their 52-byte headers: 0.2% more.

## Smaller choices, made under gRPC

- One connection per pair carries both directions. A heap profile put gRPC and TLS at about 10 MB for 41 peers, so a
  connection each way would have added some 0.4 GB to the federation.
- With a ping every 5 s, 42 idle replicas used 0.23 cores, and 0.11 in a second without pings. At 10 s they use 0.16.
- gRPC starts 35 to 80 threads of its own on 32 cores, in every process. They stay asleep.
- A server must trust all centers' authorities, so TLS alone accepts a certificate that center A issued in B's name.
  The listener therefore checks the signature again, against the named center's authority alone.

With the TLS transport, 42 idle replicas use 0.08 cores (one run of 20 s, busy machine).
