# After a cut

> Why was a replica silent for seconds on a network that had healed?

The history checker failed `stays readable`: after a cut of 7.8 s, replicas answered 503 for 8 s more. TCP repeats a
segment after 0.2, 0.6, 1.4, 3, 6.2 and 12.6 s, and the transport kept a silent connection for 15 to 20 s. So a cut that
ended just after one repeat left the connection idle until the next.

`python3 -m experiments.transport.after_a_cut` cuts replicas off and times their first read afterwards. These are the
worst of three, in seconds, on a busy machine:

| The cut lasted | 2 | 3.5 | 4.5 | 7 | 10 | 13.5 | 17 | 22 |
|---|---|---|---|---|---|---|---|---|
| Silence ends a connection after 15 to 20 s | 1.2 | 3.2 | 2.7 | 7.1 | 6.2 | 3.2 | 2.6 | 0.8 |
| **Also `TCP_USER_TIMEOUT` of 5 s, and keepalive at the end that dials** | 1.2 | 1.8 | 1.1 | 0.5 | 0.8 | 0.7 | 0.7 | 0.9 |

Only one end dials. If the other gives up first, the dialler must hear of it though it has nothing to send, so the kernel
probes for it once a second.

These were not built:

| Option | Why not |
|---|---|
| A limit of 3 or 4 s | Two or three probes lost in a row would end a sound connection. At 1% loss and 861 connections, three happen every few minutes, and four every two hours. |
| Shorter ticks of our own | They cannot tell a cut from a pause, and would drop what waits for a replica that is merely slow. |
| `TCP_RTO_MAX_MS` | It needs Linux 6.15, and Debian 12 has 6.1. |
| A second connection beside the silent one | Two streams to reconcile, to gain about a second. |

## The first read afterwards

On 42 machines three reads of `latest` still got 503, at once, 0.4 to 0.7 s after a cut had healed. A replica with no
connection to its siblings did not wait for them at all. `tests/cluster/test_after_a_cut.py` reads at the moment of
healing, and failed already at its first cut, of 3.3 s, where the connection is open and TCP is pausing. So there were
two faults.

| Fault | Options | Chosen |
|---|---|---|
| No wait without a connection | Always wait 2 s: a replica whose siblings were killed would answer in 2 s, not 0.05. Judge by how the connection ended: a peer that gave up during a cut resets it too, and the verdict goes stale. | Skip the wait only if the sibling's machine has just refused a connection. The end that never dials now knocks, to learn that. |
| The silence could outlast the wait | A shorter limit for siblings: it would also end the connection to one that is paused with full buffers, or slow. | An attempt to connect ends after 1.8 s, so the first segment is repeated every second. `TCP_RTO_MAX_MS` does the same for open connections, where the kernel has it. |

I had rejected that option because Debian 12's kernel lacks it. It is one line, and an older kernel is left with what
the table above shows for cuts of 3 to 5 s.

A read by ID of a solution that the replica lacked took 2 s for the read position, and then 16 s until the vault's
doubling retries noticed its patience of 10 s. A plain limit would also cut off a large blob on a slow link. So after
100 ms the reader sends the sibling an empty request, whose reply passes any blob, and gives up at 2 s if nothing came.
The position is raised only once there is something to show.

Those doubling retries also held up a start. In seed 301829 of the store's tests a request for a blob was lost six times,
and the next came 8 s later. They now stop doubling at a second. A long reply that is still crossing is not sent again.
