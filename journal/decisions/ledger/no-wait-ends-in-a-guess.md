# No wait ends in a guess

> When may a start go on without a replica, and what did safety cost?

**Problem.** After `grace_s`, a start went on without its silent replicas. The docs excused that by counting them with the
lost disks, and P6 does not. Three schedules showed the gap on every run: confirmed data lost, one ID published twice, and
a forked ledger. [The earlier entry](../storage/catching-up-inside-a-center.md) had argued that it could not be closed. It cannot
inside the center. But it dismissed the ledger because that lacks the submissions, and the ledger needs only to know who
was away.

## The ledger

Nobody stands outside it, so there is only the simple form: every replica of half the centers. Half, not a majority, since
a quorum is a majority and meets any half. That lets two centers start with a dead machine. Spin agrees, on two centers of
three (34 million states, 4.5 minutes).

I also meant to count a center whose running, seated replicas are a majority, as they have forgotten nothing. On paper it
fails. A and B promise a high cold ballot, A loses its disk, and a lower ballot that begins later counts A's new boot and C
as that center's majority. Only a whole center's promise survives the loss of one disk. It was not built.

## The store

| Option | Verdict |
|---|---|
| Every sibling, or a healthy majority | Safe and small. One dead machine and one restart stop a center, and so the federation. Built: `experiments/recovery/every-sibling.patch` turns the product into it. |
| Check the ledger's solutions and models, and go on | Misses submissions and refusals, so a second content is still confirmed. |
| A ledger record for each write that a replica misses | The neatest argument. But a dead replica then costs a slot in every snapshot, and its center can never confirm while cut off. |
| One list of absent replicas for each center | A paused writer with a stale list confirms without a replica that is back on it. |
| **A list for each writer, which only it shortens** | It stops relying on an excuse before it proposes the withdrawal, so nothing is stale. |

Waiting for the slowest replica had to stay off the path of a snapshot. So solving starts at a majority, as before, and
only the confirmation waits for the rest. A seal still needs just a majority, because `published` names it. That left a
seal that is made before a recovery and published after it, which is why a recovery is a record and voids older seals.

## What it cost

Seconds from the start until all that started are healthy. Three centers of three, real processes, default settings, one
run each on a busy machine (`python3 -m experiments.recovery.availability PROGRAM`). "Waits" is past 75 s, and by design.

| | 0.3.0 | Simple | Witnessed |
|---|---|---|---|
| All restart | 0.5 | 0.6 | 0.5 |
| One restarts beside a dead sibling | 60.1 | waits | 2.1 |
| A center loses power, and one machine stays dead | 60.1 | waits | 2.0 |
| All centers do, and one machine stays dead | 60.5 | waits | 10.5 |
| A center does, whose third machine had died before its last snapshot | 60.5 | waits | 2.0 |
| The same, but that machine returns and another is dead | 60.6 | waits | waits |
| All centers do, and a machine stays dead in each | 61.0 | waits | waits |

In every case where 0.3.0 took a minute, it was guessing. The last two rows are the cost, and need the machine, an empty
replacement or `tieline recover`. There is one more, which the simple form does not have: a center that loses a replica and
the ledger within the same 2 s confirms nothing until one returns. That is forced. A write that nobody outside hears of
cannot be told from no write, so either it is not confirmed or no later start can do without its writer.

Publish latency in the simulator's virtual time, six centers of three, median and worst of 20 seeds, in ms
(`recovery_latency`). The simple form writes as 0.3.0 did.

| Replicas struck before the submission | Simple, near | Witnessed, near | Simple, 40 ms apart | Witnessed, 40 ms apart |
|---|---|---|---|---|
| None | 115, 122 | 114, 120 | 867, 871 | 868, 871 |
| One killed | 119, 139 | 120, 139 | 869, 889 | 868, 893 |
| One paused | 212, 229 | 212, 227 | 870, 891 | 869, 890 |
| One in every center killed | 136, 148 | 137, 142 | 888, 891 | 886, 893 |
| One in every center paused | 228, 239 | 231, 245 | 890, 1050 | 890, 1045 |
| The same, 10 s earlier | 226, 238 | 228, 240 | 889, 1051 | 892, 1108 |

The answer to a `PUT` does wait for the third disk, and once for the ledger when a replica has just failed.

## What went wrong on the way

| Found by | Fault | Fix |
|---|---|---|
| Seed 38 of `ThreeReplicasBecomeFive` | One old replica and two new ones recovered as a majority of five, while the other two went on as a majority of three. I had removed the mark of a disk that has served, and it had guarded this too. | The polled replicas must break every smaller majority. |
| `ReplicaThatIsStartingHoldsUpNobody` | A fixed 100 ms for the last replica added 41 to 65 ms to a snapshot. | The store takes the rounds' word that a sibling is silent, and is more patient with the others. |
| Writing the changelog | Version 0.3.0 excused nobody, so its ledger would have sworn that all were in step. | A replica counts only after it has told the ledger once that it has caught up. |
| Reading | The fence for a writer that was not polled relied on its call timing out within the grace. | Every reply says how many starts its sender has seen. |

Of twelve new pairs of a planted bug and a check, four survived at first. The whole-system simulator missed both expiring
waits: the silent replica always came back with what was lost, and few seeds left one replica behind in every center. It
now checks the disks whenever a replica becomes ready. Two scripts passed without their rules, since another rule covered
for each.

**Three seeds in a million** (276098, 279896 and 820714 of `WholeSystem`, at d9cdb78)
found a guess that was left. B was healthy with old blobs
still to copy, A crashed, and C started with some of those blobs damaged. A start may go without a blob that nobody
present holds only if its record is unconfirmed. But damage is noted under no record, and the empty record read as
unconfirmed. So C was healthy while a published snapshot's only copy lay on A, whose disk the center could then not spare.
The script for damage had passed because it asked whether *both* replicas recover, and the other one waited. A damaged blob
is now always waited for. Finding its records would spare that wait for a write that was never confirmed, but takes a scan
of the catalog, for a case that also needs damage, no other copy and an absent replica.

## Smaller decisions

- **Who stops on a different history.** If any one peer were enough, one stray disk would stop the federation. Most
  replicas of a center are. The stop is not written down, so emptying one side is the whole repair.
- **Reads without a seat.** Entries are true from any source, and the read position comes back with the store. Health stays
  503, since operators take 200 as leave to replace the next disk.
- **Late publication** had two causes. A proposal stayed in the backlog for ever, and a restart began the deadline anew.
  The second needs the wall clock. A replica that starts overdue waits 2 s before it proposes a refusal, so that its clock
  alone refuses nothing that the others are about to publish.
