# A window for hard outages

> Why did 360 hard outages send a gigabyte, and drop connections?

## The problem

Version 0.3.0 started every hard outage the moment a batch handed it on. With all ties of one center of `stitched-62k`
open, that center has 360 of them. The snapshot then sent up to 1.2 GB, connections dropped, and once the center was
refused as `unreachable` while it was up.

The first guess was that the outboxes overflowed. The counters showed a loop
instead, which needed 260 MB of real work to start it:

1. Thirteen centers answer hundreds of questions at once, each with a Jacobian, and all to one replica.
2. Its protocol thread falls seconds behind. Replies to its probes wait in its own sockets, so it takes everyone for
   silent, and asks their siblings the same questions (`hedge_for_silence`).
3. At the answerers a short reply "I do not hold that nonce" passes the long answers in the outbox, so it asks again
   (`request_resent`).
4. Both bring more answers. Every dropped connection in the logs had that one replica at one end, and TCP closes a
   connection whose data goes unacknowledged for 5 s.

## The options

Snapshot 2 of that study, 42 replicas on 4 cores of a machine that was busy with other work, three runs of each in turn.
All ran on the solver of 0.3.0, with the windows of commit 4d580ae. So the times are noisy, and the counts say more.

| Offshoots at once, per replica | Seconds | MB between centers | Hedges for silence | Requests sent again | Peak memory, GB |
|---|---|---|---|---|---|
| Version 0.3.0 | 16.1, 25.9, 17.2 | 733, 1,202, 767 | 3,379, 7,932, 1,863 | 3,043, 13,849, 2,361 | 4.0 to 4.7 |
| No limit, but the answerer's bound | 19.6, 17.3, 8.0 | 993, 906, 359 | 2,955, 2,997, 426 | 4,078, 3,936, 833 | 3.5 to 4.3 |
| 32 | 8.1, 7.8, 4.9 | 263, 287, 276 | 27, 210, 156 | 33, 94, 45 | 3.2 to 3.3 |
| **8** | 5.9, 8.4, 4.9 | 259, 259, 324 | 4, 5, 11 | 0 | 3.1 to 3.2 |
| 2 | 6.2, 8.6, 5.2 | 259 | 0 | 0 | 3.1 to 3.2 |

Version 0.3.0 lost connections in two of its three runs, and no other row lost any.

**A bound at the answerer alone does nothing,** as the second row shows. The answerers were never the slow end: each had
a thirty-ninth of the load. It stays for another case, a replica so slow that hedges leave their losers piled up at it.

**Eight** is the largest window that was tried in which the loop does not start. Two is as good here, where round trips
cost nothing, but it would leave threads idle and make long chains of exchanges wait for each other on a wide area.

Not built:

- **A window in bytes.** An answer's size is not known when the question leaves, so it needs an estimate and a slow
  start. A count bounds the bytes too, since the solver bounds each exchange.
- **Making probe replies wait behind long answers.** It would cut step 3, but delay the very message that shows that a
  replica lives. With the window there was nothing left for it to cure.
- **Freeing a batch's place while its offshoots run.** A replica that is full of hard outages would then be given more
  batches, whose offshoots cannot move. Holding the place sends them to its siblings.

## Details that nobody will name

An answerer cannot know which of its answers the owner will use, and kept all their details until the outcome. Only the
owner knows, once a conductor has ended. A message of its own for that would be one for each center and conductor, and
two more to siblings. So the IDs travel with the next question to that center. The last conductors' details are never
dropped that way, but by then nothing is added either. A detail that is dropped wrongly costs time alone: the sealer
finds it gone, and those batches are solved again.
