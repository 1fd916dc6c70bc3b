# Keeping bulk off the critical path

> Which bytes and hops need nobody wait for?

Figures are for the uneven study on 42 machines, each behind 20 ms and 33 Mbit/s towards all others, siblings included.

## The problem

A snapshot took 3.05 s. The lead of the busiest center sent 5.1 MB, which is 1.2 s of its link, and most of that at
moments when all 42 replicas waited for it. The first three changes below were measured together, and gave 2.38 s.
[One pace for all connections](../network/one-pace-for-all-connections.md) then gave 1.45.

## The seal: 0.46 s, now 0.06

The lead sent 1.08 MB to each sibling, after the last outage. Yet a seal is only a selection from details, and those
had been crossing all along.

| Option | Copies of the details on the link | After the last manifest |
|---|---|---|
| Details to a majority, then the seal to both siblings | 1.4 + 2 | All of the seal |
| Details to the lead and one fixed sibling, and the seal to the third later | 1.9 + 1 | The third's copy, in the way of the decision and the next snapshot |
| The details themselves are what is stored | 2.8 | Still 330 kB twice: the assessment, and the base state. It changes the stored format. |
| **Details to all, and each sibling builds the seal** | 2.8 | The last manifests, 25 kB each |

1.4 is the guess I used for answers per outage. Only the first and last were built. The vault needed one hook: a write
may come without its blobs, and the receiver asks its round for them. If the digest differs, or anything is missing, it
asks for the blobs as it always could. So the new path cannot store anything that the old one would not.

Building it three times costs CPU, and on a local network the bytes are free. So it is used only among far siblings.

## The base: 0.24 s to spread, now 0.04

The combiner sent 38 kB to 13 leads, which passed it on. To settle, an area needs only which ties are energised, and
the limits that its neighbours rate lower: 1.8 kB, which now goes straight to every replica. The flows follow down a
binary tree while the outages run, so no link carries more than two copies, however many centers there are.

I first meant each center to add its own ties' flows to its manifest. But a replica that has missed the base asks any
other for it, and a base cut to one center's needs cannot be passed on.

## Smaller ones

- **Only the base case's last detail is shared.** Each of the four exchanges had one, of up to 146 kB, sent to both siblings
  beside the answer. Now an area guesses from the length of the step whether this answer is the last. It sometimes
  guesses too early, and in these runs never too late.
- **Every Jacobian of the first rung is rounded**, not only the first: 189 kB became 59, still in four exchanges.
- **Votes go to all.** Each replica counts the ledger's quorum itself. That is 1,722 short messages in place of 41, for
  one hop and the proposer's fan-out, about 30 ms. On one machine it would only cost CPU, so it depends on the distance.
- **A seal is spliced from the details' bytes**, without parsing each outage's state.

## Counted, and not built

| | Would save | Why not |
|---|---|---|
| Manifests streamed batch by batch | About 70 ms of 1,400; 20 with near siblings | The link is full until the last batches end, and it needs a push path beside the call. |
| The first answer of the base case comes with the outline | One round trip | Both ends of a tie must guess the same voltage and scope, and all three replicas would solve. |
| The last exchange doubles as the equivalents | One round trip, and a settling | An area would settle before it knows the rotation and the limits. |
| Equivalents pushed, not pulled | Under 10 ms | The request travels while the area is factored. |
| Every replica fetches its own equivalents | Nothing | The largest area would send 790 kB, which takes as long as the relay. |
