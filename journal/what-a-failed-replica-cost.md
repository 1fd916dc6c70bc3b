# What a failed replica cost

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
