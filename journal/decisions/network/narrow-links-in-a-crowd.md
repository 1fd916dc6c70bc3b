# Narrow links in a crowd

> What fed on its own overload when a tenth of the members had a tenth of the link?

## The problem

[On 300 machines](../testing/separate-machines.md), `members-300` took 34 s, and then collapsed. The guess was that a member's messages were too many. Its metrics and logs said otherwise:

| A member of one core and three replicas, in the first snapshot | |
|---|---|
| Its core when idle, with 2,700 connections | 1 to 2% busy |
| In the snapshot | 6 to 12% busy. Delegates reached 28% |
| Messages from each replica to other centers, since its start | 700 to 1,500, of which 300 were announcements |
| Probes from each replica, nearly all of its siblings | 700, and as many replies |
| Last announcement to the median pin | 0.4 s |
| Last outage to the last seal | 5 s |
| Last seal to the last replica that knew the decision | 3.3 s. For 2 s of that, 900 short messages left a replica whose core was idle |

So the time was in the links. The collapse of the later snapshots came from estimates that were ordered in mid-solve, which is another entry's matter.

## The rig

`bench.overload --narrow-every 10` gives every tenth center a tenth of the link and 150 ms, and caps what each receives. The scene below is

    python3 -m bench.overload --centers 40 --narrow-every 10 --start 0.25:25 --steps 0.25:25

Each row is one run, on four cores of a machine with a load above 100. Counts are firmer than seconds.

| | Start, s; CPU-s | Snapshots, s | Detours; hedges; MB in the first | Lowest estimate of a link of 3,100 kB/s |
|---|---|---|---|---|
| Before | 34; 186 | Refused | 1,861; 3,815; 59 | 25 kB/s. Seventeen replicas were below 520 |
| The estimate cured | 34; 194 | Refused | 1,525; 4,640; 55 | 1,688 |
| And the detours | 18; 120 | 7.1, 6.1, 5.7 | 0; 104; 12 | Not logged |

The cure of the detours was not run alone, so no gain in seconds is shown for the estimate.

## Detours

A connection that had acknowledged nothing for 250 ms and three round trips [got a detour](going-round-a-lost-route.md). A full link loses a packet twice often enough. Each detour was a handshake over that same link, which made the next stall.
The wait now grows with the square of the crowd, which is 1 below 64 replicas and 15 at 900. From about 250 replicas on, the kernel gives a cut connection up first, as it did before stalls were watched. The machines' run predates that watch.

## The estimate

`members-120` with one replica each showed it first: a member's estimate went from 1,277 to 39 kB/s on a link of 1,250, and was still under 270 a snapshot later.

| What was wrong | Now |
|---|---|
| The last repeats of an overflow counted as another, at a moment when little else was delivered | One fall in three spans |
| It fell to what had been delivered, though the replica had had little to send | By a quarter only, unless half of what the estimate allows was under way |
| One narrow or crowded receiver lowered the pace towards all | Losses count when two connections have them |
| The pace charges headers, and the kernel does not count them as delivered. So short messages could never raise it | They are counted |

These four were not measured apart. A replica with one far connection now leaves its pace to TCP. An estimate that drifts back up with time was not built: a link that is really narrow would overflow in every snapshot.

## The ledger

A solution of 300 centers has 37 kB. Its proposer learns the round trip from short messages, and allowed for 100 Mbit/s. On less it repeated itself, and after a second others took the slot for stalled. Each promise to them then carried the record.
`Traffic.*` with 300 simulated centers of three:

| MB between centers; further ballots; ms until all know | 10 Mbit/s for all | 2.4 Mbit/s | 100 Mbit/s, the proposer lost |
|---|---|---|---|
| Before | 14; 0; 1,037 | 100; 3; 4,887 | 55; 2; 2,100 |
| Waits allow for 4 Mbit/s down the tree | The same | 20; 0; 4,026 | Not run |
| And a promise leaves out a record that the proposer has | | | 23; 1; 4,126 |

**The price** is in the last column: acceptors finish a lost proposer's long record 2 s later. A proposer that wants the slot does not wait for that.

The second change touches safety. A proposer that has accepted something promises its own ballot at once, and names that proposal in its `prepare`. A vote at or below it cannot change the highest of the promises, so the model is the same. Cold ballots are left as they were.
The storm did not catch a planted fault that left out later records too, so `Promise.ReportsALaterRecordThanTheOneThatItsProposerHas` was written, and does.

Longer waits for short records too, with the branches of the tree chosen among the first to promise, made one refusal of `AnOutcomePassesACollectorThatIsNeverDone` miss its 0.6 s. Both were taken out. I did not find which did it.

## Smaller changes, not timed

- **Manifests by region.** A member fetched all members' manifests in one answer, so one late member put all of those bytes behind the last outage, at each of its delegate's 17 members. Across a wide area it now asks for each region's. With one late member of 100, over three quarters arrive before it.
- **Stepping aside.** Three late ticks made a far replica step aside, which 4 of 21 sampled replicas did, for a sibling on the same core. Among many centers, one that shares its machine now follows the rule for near peers.
- **Siblings' probes.** In a crowd they are a tick times the crowd apart, up to 0.4 s. A paused sibling is noticed that much later.

## On 300 machines again

That run had all but the shorter promises and the siblings' probes, and [the delegates' changes](members-as-delegates.md) too, so it shows no change's own gain. Nothing collapsed, and no detour was taken.
The first snapshot was refused and the second took 39 s, since two starved machines submitted up to 34 s late. The third took 30.7 s, against the 15 asked.

| s | Before | Second snapshot | Third |
|---|--:|--:|--:|
| Last outage of a lead to the last seal | 5 | 2.4 | 3.3 |
| Last seal to the median and the last decision | 2.3; 3.3 | 0.3; 1.8 | 0.4; 0.9 |

What is left is the outages: 16 s from the median equivalents, with 100 CPU-s at the largest owner.

## Not cured

21 centers of three, with 1.2 Mbit/s at the narrow ones, did not finish starting in 40 s of the rig's clock. Handshakes time out on the full link, and bring detours. The program of before the watch for stalls
had not finished after 20 s either. So whether the watch feeds on a snapshot below 64 replicas was not found out.

## Not built

- **Gathered announcements across a wide area.** They are a third of a member's messages to other centers, and the only ones that grow with the centers. But they cost 0.4 s at most, and a tree would take about as long.
- **Fewer connections.** They cost the start its 78 s, and nothing much after it.
- **The decision down the tree.** It is 0.3 MB, which takes 0.1 s at the pace with which a replica starts.
