# Readers and writers at one port

> How is a submission kept ahead of 512 readers?

## The problem

All calls shared 512 connections, so 512 event streams gave `PUT` and `/v1/health` a 503. A read went to the compute threads as it
arrived, and stayed there when its client left. I found a third way while reading: a `wait=600` whose client had left stayed among
the 4,096 held answers for ten minutes, and once those were full every wait returned at once and every stream spun.

## Connections

| Option | Why not |
|---|---|
| A higher limit | It moves the number. |
| A second port for writes | Every client and firewall would change. |
| A few connections reserved for writes | A connection's kind is unknown until it has spoken, and one that says nothing would take them. |
| **A quota for each kind of call, and the idlest connection makes way** | Built. The quotas add up to less than the limit, so some connection is always idle. |

Waiting reads have their own quota, because a submitter waits for its outcome and must not queue behind the consoles' streams.

## Reads whose clients have left

Passing a cancellation token into every stage of a read would have touched the store, the caches and the renderers, and a load
that several readers share cannot be cancelled by one of them. A queue in front does the same with one check: two reads more than
there are threads are under way, and the others are dropped if their client has gone before their turn. The same queue with one
place runs all readers' tasks on the protocol thread, so a write waits behind one of them and not behind 512.

A closed connection and one whose client has only shut its sending half look the same. Dropping at once would fail `nc` and its kind
every time, so a read is given 0.1 s.

Two centers of 15,000 buses, two threads for each replica, on a machine that was busy with other work. Two runs each, in turn:

| | 0.3.0 | Now |
|---|---|---|
| A read of `/area` behind 500 abandoned ones | 1.09 s, 1.26 s | 0.20 s, 0.17 s |
| Median publish latency, no streams | 200 ms, 196 ms | 202 ms, 227 ms |
| The same with 500 streams at one replica | 197 ms, 199 ms | 210 ms, 245 ms |

The last two rows compare whole programs, with other changes in them, and are within that machine's noise.

My first test of this passed on 0.3.0. Its last read used a connection that was already open, and so overtook the 500 that were
still waiting to be accepted.

## Compressed bodies

They get 415 with `Accept-Encoding: identity`, and so does a gzip file that is sent with no such header. Inflating them would be
friendlier, and needs a second limit on size and a place off the server's thread.
