# After a cut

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
