# Rendering large answers

> How are megabytes of JSON served in milliseconds?

## The problem

An area of 10,000 buses is 2.8 MB of JSON, nearly all of it doubles in full precision, and should be read in 50 ms. All
98,634 outages of the default study are 15 MB. The replica that renders them is also solving the next snapshot.

## A document tree, or straight into a string

`experiments/json-tree` (`ninja -C build json_tree`, run at commit 11b0dcc) renders the same buses and branches both
ways, alternately, five times, and checks that the two texts parse to the same values. 32 cores, load average near 38.

| Buses | Bytes | nlohmann tree and `dump` | `JsonWriter` with `std::to_chars` |
|---|---|---|---|
| 10,000 | 2.6 MB | 21 to 44 ms | 5.3 to 6.5 ms |
| 100,000 | 27 MB | 257 to 330 ms | 57 to 65 ms |

The tree would have taken half of the budget, so answers use the writer. It is about 100 lines and leaves the escaping
of unusual text to nlohmann. The commands and the model upload use the tree.

## Where the work runs, and what is kept

- The solution itself (153 kB) ends the publish latency. It is rendered on the protocol thread, so that it never queues
  behind a batch of outages. Areas and lists of outages go to the compute pool, below the solver's urgency.
- A cached answer is the text *after* the age. Each response writes its own age and shares the rest without a copy.
- Caches hold one to three entries, for 10 s. With 42 processes on a machine, an idle replica should hold nothing; and
  detail that has expired on the disk should not go on being served from memory. The price is one slower read after a
  quiet spell: 5 ms instead of 1.3 for `latest`, and 39 ms with 98,634 outages.

## On a running federation

Medians through Python's `http.client` on one kept connection, at the largest center of a `synth` study, between
snapshots. The machine was busy with other work throughout (load average 55 to 145 on 32 cores), so these are ceilings.

| Read | 9,584 buses, 3,000 outages | The same, 98,634 outages | 128,327 buses, 200 outages |
|---|---|---|---|
| `latest` | 1.3 ms | 2.0 ms | 1.4 ms |
| An area, cached | 5 ms | 6 ms | 33 ms |
| An area, not cached | 22 ms | 32 ms | 259 ms |
| All contingencies | 3.4 ms | 61 ms | 1.9 ms |
| An area after one outage | 73 ms (116 ms at twice the load) | 119 ms | 4.3 s |

The guess was that text would dominate the state after an outage. It does not: in a profile, 44% of the replica's time
went to factoring the area's Jacobian while rebuilding the state. It is the one read that grows faster than the area.

The console puts one page of each table into the document. With 98,634 outages it showed its first solution 0.33 s
after opening, and sorted or searched the center's 698 violations in under 8 ms. With 100,000 invented violations in one
center, a search took 0.24 s and a sort up to 0.9 s; that was before searches matched numbers as wholes.

## Reads during a long solve

With all 96,621 outages of `stitched-62k`, a solve keeps every worker's queue full for seconds, and a read could wait for
its end. The first read of an outage also parsed all 96,621 stored states, and the protocol thread later freed them.

Now a third of the workers take a read before a batch, the states are indexed and only one is parsed, and a solution's
outages lie in one protobuf arena. Three and four runs of `bench --contingencies all`, beside other work with load
averages of 20 to 70, so only large differences count:

| ms | Before | After |
|---|---|---|
| An area, slowest | 576, 2,023, 8,275 | 400, 915, 962, 1,273 |
| An area after an outage, slowest | 902, 4,157, 5,200 | 489, 691, 740, 887 |
| The same, median | 29, 40, 56 | 15, 25, 25, 26 |
| `latest`, p99 | 134, 143, 251 | 77, 154, 219, 718 |
| With no solve running: a replica's first read of an outage, median | 37 to 47 | 22 to 28 |
| The same at the two largest centers | 65 to 155 | 130 to 200 |

The last row got worse. Those centers' states pass 32 MB, so they get fresh pages, which this virtual machine is slow to
give, and they are now held for the cache's 10 s. Serving them from the heap (`mmap_max=0`) took 1 GB more over all
replicas, and was not kept.

`latest` is no better. With no solve running, a replica's first takes 11 ms. I blamed the rest on the heap's one lock,
since the protocol thread was held up for over 10 ms about 2,600 times in 14 snapshots. But with 16 arenas that happened
2,500 times, with a larger `tcache` 2,500 and with jemalloc 2,000, all side by side: the thread mostly waits for a core.
