# What a failed replica cost

> Why did one pause cost seconds on real machines, and not in the simulator?

In the simulator no single fault cost over a second. On 42 machines, with no fault at 1.5 s, it was different. Each row
below came from the trace of one bad snapshot.

| Worst snapshot, s | Before | After |
|---|---|---|
| Every snapshot's combiner paused for 2.5 s | 3.35 | 2.29 |
| A replica of every center killed or paused, every 7.5 s | 12.2 | 3.5 to 3.9 |
| A replica of the busiest center stopped for 90 ms in every 100 | 4.49 | 2.04 |

Runs had 8 to 27 snapshots. The simulator's links have no capacity and its snapshots are short, which hid all of this.

## The causes

1. **Patience rose to its cap of 2 s.** A probe that sat out a pause counted as a round trip if the round had ended before
   the replica was found silent. Each such probe doubled the patience, until no pause was noticed and all counted. Now a
   late reply counts only if the whole center was late.
2. **A woken sibling was sent the seal five times**, once for each retry that had waited in its socket: 5 MB, ahead of
   the next snapshot's details.
3. **Repairs went first.** A returning replica fetched 1 MB for each snapshot that it had missed, through the same queue
   as the details. They now have a lane of their own. I let them wait 3 s at most, and on a slow link they then took it
   all; it is 20 s now.
4. **A restarted replica accepted questions** one to three seconds before it could answer. It now declines until it has
   settled.
5. **A lead's failure was noticed late**, since probes of a long wait thin out. Siblings now watch each other four times
   as closely, and tell all centers at once. That raised the probes from about 29 per replica and snapshot to 36.
6. **A replica that runs in fits** answers every probe within the patience. No one else can easily tell, but it can: its
   own timer is late every time. It now steps aside. I first judged "far" from the probes' round trips, and on two
   saturated cores 23 replicas stepped aside. The kernel's round trip has no such trouble.

## A lost detail

A replica that fails usually takes some details with it, the more so since they wait behind questions. That used to
cost a whole new solve, found out only at the seal.

| Option | With no fault | After the fault |
|---|---|---|
| The answer waits until a sibling has the detail, or goes through that sibling | A hop or two more in every exchange | Nothing |
| The sealer asks the owner for a new manifest | Nothing | Manifests need revisions, and the combiner must reconcile them |
| **A new attempt that keeps the base and the other batches** | Nothing | About 0.55 s |

Only the last was built. It is the old path of a better base, plus a list of the lost answers. It is still the dearest
fault: a busy lead paused in mid-solve took 2.6 s, of which 0.3 was noticing, 0.55 solving its batches again, and 0.75
finding the loss and the second attempt. Looking for lost details as each manifest comes would overlap the last two,
but restarts batches that are under way.

## Patience on a lossy link

With probes passing other traffic, I removed the rule that a false alarm raises the patience. At 0.5% loss there were
then 400 false alarms in a snapshot, each of which doubled somebody's work, and it took 22 to 25 s. A lost probe waits
for TCP's timer, 200 ms and more. The old rule could not simply return, since a probe sent just before the end of a real
pause looks the same, and it had cost up to 350 ms at every later pause. So the rule now needs such delays in more than
one probe of 300. That left about 50 false alarms, and 12 to 17 s.

The same run fetched details that were still in a sibling's queue, 4 MB of them. A timeout cannot be right for every
link. Now the sealer first asks each sibling for nothing, in the same lane as the details, and fetches only what has not
come before that reply.

## A test that failed

`PartialCut` failed once the votes went to all, at 3.5 s against its limit of 3. The change had only moved the dice.
Replicas that could send to no other center had become combiners, and their ballots, heard by their own siblings, kept
outranking the one that could finish. A stranded combiner now holds its proposal back.

## Keeping what the replica had done

A fault still added 1.4 s, and the aim became 0.5 s. The floor is the time to suspect, plus the work that only the victim had.

| At 40 ms | Floor |
|---|---|
| A kill is known at the closed socket | 20 ms |
| A pause: the allowance of 80 ms, a round trip, and a hop to tell the others | 140 ms |
| An answerer, a lead or a sealer | That, and one to three round trips |
| A worker | That, and its batch so far. For the first batch of the busiest center this is nearly all of the outage phase |
| A combiner | That, and the base case so far |

I swept the simulator: 3 centers with far siblings, 15 to 20 ms for each computation, 1,110 ms with no fault. Each replica of one
center, and the combiner, failed at each of 20 moments, and lost the details of its last 100 ms, as behind a busy link.

| Where the time went | Cost, ms | Cure |
|---|---|---|
| An answerer took the base case's detail with it, and all began anew | 550 to 1,150 | The asker puts its question to a sibling. The same answer, to the byte, gives a detail for the same ID |
| It took an outage's detail, which was found at the seal | 430 to 1,000 | The same |
| A worker finished a batch and took its own details | 1,000 | The batch counts once they have come |
| The combiner was also its center's answerer, so nobody was left to ask again | 1,400 | It asks a sibling |
| Callers ignored the siblings' report of a silence | 700 to 2,100 | They had heard the victim within their patience, which a late reply from a center that nobody else had probed can raise. Neither counts now |
| The combiner failed in the base case | Up to 530 | A standby |

| Added, ms: median, p90, worst of 80 | Kill | Pause | Messages with no fault |
|---|---|---|---|
| Before | 118, 621, 883 | 277, 999, 2,147 | 810 |
| Reports believed and acted on at once | 124, 629, 893 | 267, 708, 1,155 | 810 |
| That, and only: siblings probed every 20 ms | 110, 642, 912 | 175, 809, 1,030 | 2,430 |
| That, and only: details restored, batches counted with their details | 74, 313, 499 | 176, 458, 776 | 810 |
| That, and only: the standby | 110, 633, 923 | 170, 873, 1,153 | 850 |
| **All three** | 69, 252, 414 | 95, 407, 652 | 2,460 |
| All three, and the first batch at two replicas | 52, 152, 372 | 71, 216, 510 | 2,600 |

With all replicas on one machine, where a snapshot takes 81 ms, a pause cost 164, 2,017 and 2,023 ms, and now 149, 189 and 257. In the slow cases the
sealer was fetching a detail, until the fallback at a fifth of the deadline. A kill costs 7, 25 and 245 ms, as before.

Then on 42 machines of 4 cores, 40 ms and 33 Mbit/s each, with `stitched-62k`. Each row is one run: 10 snapshots with no fault, then 16 or 17
with one victim between 0.2 and 1.4 s. That is too few for a p99, and the victims differ between rows. Only the answers with no fault were checked.

| | No fault: median, worst, s | Busiest center: CPU s, MB | With a fault: median, two worst, s |
|---|---|---|---|
| Reports believed, and nothing else | 2.29, 2.80 | 3.0, 10.4 | 2.48, 3.61, 3.63 |
| Cheap takeover: close probes, details restored | 2.29, 2.62 | 2.9, 9.8 | 2.59, 3.09, 3.85 |
| That, and twice from the start: a standby, and the first batch at two replicas | 2.50, 3.31 | 4.3, 12.8 | 2.77, 3.33, 3.44 |

The 3.85 s was the worker of the busiest center's first batch, paused late, and the 3.09 a combiner paused in the base case. With both
doubled the base case ended 11 ms later and the outages 216 ms later, so I kept the standby and not the second batch, which is
`experiments/wide-area/first-batch-at-two-replicas.patch`. It spends 0.2 s of every snapshot to save about 0.4 s of the worst. That mix was not itself run on the machines.

**So the aim is missed for the busiest center's workers.** A sibling begins the batch again, and without the victim's memory of the last snapshot.
My plan was to mirror the answers to a sibling and replay the batch there with no round trips. But that memory decides where
a solve starts, so the sibling's questions differ. Passing on the open outages' corrections after each exchange, as a start, looks
best. So does doubling a batch only once the links are idle. Neither was built.

The close probes raised no more false alarms: 5.7 for each snapshot against 5.4, on links that were full.
