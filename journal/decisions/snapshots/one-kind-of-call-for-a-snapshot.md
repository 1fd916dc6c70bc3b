# One kind of call for everything in a snapshot

> How does everything that must arrive survive a failed replica?

## The problem

A snapshot moves five kinds of data that must arrive: questions and answers, equivalents, batches, manifests and
seals. Links lose messages, any replica may die or pause, and on two cores an honest answer can be seconds late. The
first sketch pushed equivalents and manifests to their readers and repaired losses by polling. That gave each kind of
data two code paths, and the repair path would run only under faults.

## Options

Only the third was built. The first two were rejected on paper, by counting hops and bytes.

| | Wide-area hops after the last outage, to the proposal | Cost |
|---|---|---|
| Manifests go through the combiner | 3 | The combiner sends every manifest to every center. At an estimated 50 bytes an outage that is 2 MB for 3,000 outages and 60 MB for 96,000, out of one machine. |
| Leads push manifests, and the combiner then names the set to seal | 3, or 2 with speculative sealing | A push path and a repair path. |
| Each sealer asks each lead at the start, and the response comes when the manifest is ready | 2 | The combiner must reconcile seals if a center had two leads. |

The same reasoning made equivalents a pull. The request costs a hop that a push would not, but it travels while the
area is being factored.

So there is one mechanism, `Calls`, and the roles follow from it. A replica is a lead because it was asked for a
manifest, and a sealer because it was asked for a seal. Taking over a role is nothing more than a hedged call, and has
no code of its own.

## Hedging on silence, not on lateness

A timeout on the answer cannot tell a paused replica from a long queue, and under saturation each resend lengthens the
queue. So the caller asks the protocol thread "do you hold nonce N?". One probe finds both faults: no reply means a
silent replica, and "no" means a lost message or a restart. A request is resent only on that evidence. With every
computation slowed to 100-300 ms in the simulator, no call is hedged for silence and no base is replaced.

Two details came from thinking through the fault list before writing it:

- Only replies count as signs of life. If any message did, a center that can send but not receive would look healthy.
- A call moves to a sibling only if that sibling has replied since the first went quiet. Otherwise a center paused for
  2 s would wake to three copies of all its work.

The transport lets short messages pass long ones, so a "no" could overtake a 300 kB response and have it sent again,
over and over on a slow link. A long response therefore counts as held for as long as it would take at 2 Mbit/s.

## What the simulator found

**A paused replica cost its hedge delay again and again.** I had assumed that remembering silence across snapshots was
enough. But each replica learns only from its own calls, so two snapshots after a pause a third replica still met it
for the first time and lost 330-355 ms. Probing all pairs at each snapshot would cost 3,400 messages with 42 replicas.
Instead siblings probe each other, and every message to another center names the sender's silent siblings.

Added latency in simulated milliseconds, for a replica paused in each phase (3 centers, 40 ms round trip, a stand-in
solver with 4 base exchanges and 2 per batch, 432 ms without faults):

| | announcing | base case | base solved | equivalents | outages | manifests |
|---|---|---|---|---|---|---|
| Siblings probe when a snapshot opens | 602 | 741 | 220 | 337 | 343 | 116 |
| Siblings probe throughout the solve | 105 | 527 | 257 | 322 | 323 | 166 |

**A slow solve was taken for a stuck one.** As a backstop for a replica that answers probes but gets nowhere, a call
went to a sibling after a third of the deadline. A script in which an honest solve takes over 12 s of 30, as it does on
two cores, showed 13 such hedges and 2 needless combiners. I then counted only time in which the caller had
neither given nor got a result, guessing that one replica's idleness is a fair sign of everyone's. The same script failed
again after an unrelated change, with 3 hedges, since the last outages of a solve need not involve every replica. Now
each reply to a probe says how long ago any replica known to its sender had a result.

**A lost request to a talkative replica was never noticed.** To save probes I let a replica that replies to other
things go four times as long unprobed. But the period grows as a third of the call's age, and four thirds of the age
never elapses. Two of 2,000 seeds with lost disks ended `late` with no center missing. The period for such a replica is
now half the age. The same traces showed a lost attempt reaching the combiner only through probes, so a replica that
gives up now declines all that it holds at once.

**Each pause made the next one dearer.** This one showed only on the real cluster: 42 processes, 14,000 buses, one
replica of every center stopped mid-solve and resumed afterwards, on a busy machine. A replica that resumes answers all
the probes that were queued for it, and each reply counted as a round trip of twice the patience. Since patience
includes four times the spread, every such sample tripled it. Now a probe that sat out a pause gives no sample, unless
the whole center was silent, and one sample at most doubles the patience.

| Publish latency in s, six faults in a row | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 1.19 | 2.32 | 4.82 | 7.57 | 10.16 | 16.73 |
| After | 0.89 | 0.79 | 0.96 | 1.21 | 1.76 | 1.29 |

Without faults the two runs took 0.7 to 1.1 s. The seeded runs had missed it, since they check outcomes and not times.

**Two of my scripts did not produce their race**, which their own counters showed. Nine combiners started at once
never replaced a base, because the first in order had been offered the outlines and finished a round trip ahead. A
replica killed after its first outage answer lost nothing, because that answer was not a final one. Both scripts now
force the race, with the same assertions.

## Where the messages went

One snapshot of a 62,000-bus study with 3,000 outages on 42 processes, on a machine loaded four times over, which
stretched it to 5 s and so inflated the probes. The network threads took 21% of all CPU time, and the protocol threads 8%.

| | Messages | MB |
|---|---|---|
| Batch questions and answers between centers | 7,860 | 19.5 |
| Details to siblings | 8,760 | 55.7 |
| Probes and replies | 8,350 | 0.1 |
| Announcements | 1,180 | 0.1 |
| Equivalents, with their requests, between centers | 364 | 17.5 |
| Manifests, with their requests, between centers | 370 | 1.2 |

Details now go to a majority that includes the lead, not to every sibling, which halves them with three replicas and
still survives any minority. Bundling them every few milliseconds would save more, but a replica killed mid-solve would
then nearly always take a used detail with it, and cost a whole new attempt. That was not built.

## Planted bugs

Each was caught by `tests/round`: no check of a response's stamp; no check of a request's pin; blame from the
proposer's view alone; showing `incomplete` after the center had sealed; a seal reported though the vault refused it.
One was not: a combiner that skips the comparison of manifests. The comparison of assessments behind it catches any
difference in the public results, and the simulator's two leads happened to give none.
