# What a message waits for

> Why does a message cost 200 µs, of which its handler is 30, and why do running replicas fall silent?

**Problem.** A calm snapshot of `faults-65k` on five cores had 16 silent replicas, 207 hedges and two centers that sealed twice. No protocol thread had run for over 80 ms at a stretch.

## Its CPU time

| `stitched-62k`, 42 replicas on five cores | Share of the protocol threads' time, % |
|---|--:|
| Writing a frame: the kernel with its loopback delivery 14, TLS 8 | 26 |
| Reading one: TLS 10, the kernel 3 | 15 |
| Parsing, and the handlers | 18 |
| Timers, mostly ticks | 13 |
| `epoll` | 11 |
| Finished jobs | 7 |

A write takes 41 µs. No function has over a fifteenth of the time, and a wake-up finds about one message. I put the cost down to caches that a worker has just filled; the machine has no counters
to show it. So only fewer wake-ups help, as with [one worker](one-worker-on-one-machine.md).

## Its wait

I sampled what each protocol thread waited in, every 10 ms, and traced its switches.

| Six snapshots | Samples that wait for a lock | Stalls over 80 ms |
|---|--:|--:|
| Before, two runs | 1,848; 1,432 | 357; 147 |
| Workers are woken by a semaphore each, the last to sleep first. Beside the first run | 1,326 | 254 |
| And finished jobs come through a mailbox. Beside the second | 162 | 117 |

**The cause.** Asio's `post` wakes the loop while it holds the loop's lock. The protocol thread has the shorter slice, so it took the worker's core at once, found the lock taken, and waited until that
worker had a turn again. That was 1,163 of its 1,222 waits for a lock. I had suspected the heap's locks, which were 40. The C library's condition variable can also wait for threads that it woke
earlier; I replaced it first, and did not trace it. CPU time did not change measurably.

**What stands in the way.** The other stalls are waits for a core: with eight runnable threads on each, a protocol thread waits about seven times as long as it runs. A higher priority needs a privilege.

## Built or weighed, and not kept

| Idea | Result |
|---|---|
| A protocol thread that does not preempt workers (`experiments/transport/messages-in-bulk.patch`) | On 32 cores, before the mailbox, `stitched-62k` took 1.14 and 1.08 s for 1.18 and 1.14. With the mailbox, 1.04 and 1.00 for 1.17 and 1.05, and 20.6 CPU-s for 21.6. But on five cores 2.58 s for 2.50, and 148 stalls for 117. It won all four pairs on 32 cores, and is untested with failures and reads, so it is the next to try |
| Six threads for a center's worker, or two, in place of 18; more start on idle cores | On 32 cores, `stitched-62k` took 1.15 and 1.03 s, or 1.03 and 1.20, for 1.17 and 1.05. `faults-65k` took 14.9 or 14.5 for 13.9. So the count of threads is not the cost |
| Holding details back for 8 ms, to share frames | Not built. It might save 2% of the CPU time, and a failure would take two or three more details with it |
| Packing each owner's states as its manifest comes | Not built. All packing is 1.2% of the CPU time of `stitched-62k`, owners' groups are packed side by side already, and the largest owner ends last |
| Fewer ticks at replicas that work | Not built. All ticks are about 0.15 of a core, which is 0.5% of 32 |
