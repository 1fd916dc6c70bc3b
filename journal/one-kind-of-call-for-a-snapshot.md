# One kind of call for everything in a snapshot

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

**Two of my scripts did not produce their race**, which their own counters showed. Nine combiners started at once
never replaced a base, because the first in order had been offered the outlines and finished a round trip ahead. A
replica killed after its first outage answer lost nothing, because that answer was not a final one. Both scripts now
force the race, with the same assertions.
