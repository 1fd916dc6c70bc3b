# The delayed network starved on two cores

**How it showed.** The test of a common second site in `tests/node/test_links.py` had a snapshot refused on a machine at load 200. On two cores of a busy machine it failed, before its cut or after. On four it passed.

**Cause.** All packets between its 48 replicas passed one thread, which competed with them for the cores. In 145 s it ran for 25 s, waited for a core for 93 s, and its queue dropped 6,785 packets.
Once packets were a second late, the replicas closed their connections, and the new handshakes kept the queue long: the uncut twin logged about 600 disconnections in one snapshot of 29 s.

The first guess, that Python was the cost, was wrong. Rewritten in C++, the relay spent 95% of its time in the kernel, since writing a packet runs the router and the receiver's TCP. Of all, 26% went to walking 144 routing rules.

One run each on two cores, at loads of 80 to 150. A datagram between two centers every 50 ms measured the delay, which should be 20 ms.

| Relay | Delay in the worst snapshot: median, longest | Outcome |
|---|---|---|
| Python, at a higher priority | | Refused in a user namespace |
| Python, with the replicas at `nice 10` | | Passed 1 of 3 |
| One thread in C++ | | No drops in the first 68 s, but it waited as before, and the test failed |
| And sets of nftables in place of the rules | 929, 1,957 ms | Snapshots of 3 to 29 s |
| And 12 queues, each with a thread | 42, 1,030 ms | 4 to 15 s |
| **And 48 queues** | 21, 42 ms | 4 to 7 s, and no drops |

**Cure.** `tests/history/delay_packets.cpp`, with 64 queues at the usual priority. It is faithful, not cheaper: it takes about 1 CPU-s of a snapshot, and one thread took 0.5 to 0.9 in a calm one.
VDE's `wirefilter` was not tried. On each machine's link it would delay siblings and clients too.

The 14 tests that use it ran three times on two cores and three times on four, at loads up to 280. Each time 13 passed, and one showed its open bug as expected.

## The test has lost much of its edge

| Planted | This relay | The old one, on four cores |
|---|---|---|
| The old bug in `Liveness::lost` | Passed on two cores | Passed |
| No detours | Passed on two cores | |
| Both | On two cores it failed once, with 16.7, 10.1 and 8.2 s against 4.1, 3.9 and 4.8, and passed once. On four it passed three times | Passed |

Detours came after [the test's last planted bug](../../decisions/testing/timing-beside-a-twin.md), and go round its cut, so the old bug alone no longer shows. The runs that passed with both were at loads of about 200 to 280.
The likely reason is that load lengthens the usual time and not the bug's waits. **That they fail on a quiet machine was not shown.** `CommonSecondSite.CostsLittleWhenItLosesOneCentersMainSite` has the same scene in simulated time.

`test_the_first_read_after_a_cut_is_answered` failed in the first run at load 200. It passed twice on two cores, and its failure was not reproduced.
