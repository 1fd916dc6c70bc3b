# A heap on huge pages

> Where do the solver's long vectors come from?

**Problem.** On `faults-65k`, glibc's walk through its free blocks was 3.9% of all samples. Its trims split huge pages, so a snapshot took 1.6 million
faults, and they held the heap's lock for up to 120 ms. [Other allocators](what-the-cluster-adds.md) had lost on memory, or hung under libfaketime.

**Choice.** `operator new` takes blocks of up to 32 MB from a heap of its own, with a list for each class of sizes and a bitmap of those lists. It gives
back only whole huge pages, and holds no lock meanwhile.

| A second snapshot on six cores of a busy machine, one run each | Faults | `_int_malloc`, % of samples | Workers in the program itself, % | GB after; sum of the peaks |
|---|--:|--:|--:|---|
| glibc | 1,590,000 | 3.9 | 67.7 | 5.7; 12.3 |
| One heap of its own | 212,000 | 0.3 | 73.9 | 10.8; 13.8 |

On 32 quiet threads, against `d6ac3032` and in three alternating runs, a snapshot fell from 14.0, 12.6 and 13.0 s to 11.2, 11.5 and 11.2, and its
system time from 25, 21 and 21 s to 18, 12 and 12. That build also shared the seal among threads and had a wider window of batches, so the latency is
not the heap's alone. The peaks rose from 13 to 15 GB. `stitched-62k` gained nothing, and holds 0.4 GB more.

A replica now also trims after any snapshot that leaves much free. Such a trim took `members-120` from 16.4 to 11.7 GB of its own, of which 4 are in use.

**Wrong guess.** I expected a trim by huge pages to free nearly as much. After one, 8 GB stayed mapped around 0.4 GB that were in use: what an outage
leaves for the next snapshot is small, and lay between the long vectors. Blocks of up to 8 kB therefore have regions of their own.

**What is alive.** A sampling profile put the replicas' peaks at 10.3 GB together. About 6.5 were hard outages at their owners, 3.0 of that their factors.
So the peak is the solver's, and no allocator lowers it much.
