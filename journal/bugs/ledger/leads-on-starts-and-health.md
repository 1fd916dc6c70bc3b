# Leads on starts and health that were ruled out

Model testers of the core saw both on real processes, and a model helper repeated them.

## A start beside a paused sibling takes 10 s

Seconds until health was 200, on 200 buses with one replica of one center away. Paused or killed made no difference.

| Centers | Its sibling restarts | All others restart |
|---|---|---|
| 2 | 10.5 to 10.8 | 10.5 |
| 3 | 2.1 | 10.5 |
| 4 | 2.1 to 2.2 | 2.3 to 2.4 |

That is the [ledger's rule](../../../docs/internals/replication.md#cold-start): with no running quorum, and over a quarter of the centers lacking a replica, it waits for
`grace_s`. Of two centers both are needed for a quorum, so there one restart beside an absent sibling is a cold start. Meanwhile the other centers
truly "cannot say". The grace is the margin against a center that has lost most of its disks, which matters most where one center is half. So it
stays. `storage.md` gave its 2 s without saying that they need the ledger, and now says so.

## Health is 503 on a starved machine

A center's three replicas shared one core with busy loops, for 15 s.

| Loops | The replicas' niceness | Answers | Slowest |
|---|---|---|---|
| 8 | 0 | 140, all 200 | 0.03 s |
| 8 | 19 | 25, all 200 | 1.0 s |
| 40 | 19 | One 200, two 503 | 7.3 s |

Each 503 took over 6 s, and said that no majority had answered, which was so: a replica that gets no processor for seconds is a paused one.
Health was 200 again at the first call after the load. A longer patience would break the promise of a 503 within 3 s of losing the majority.
