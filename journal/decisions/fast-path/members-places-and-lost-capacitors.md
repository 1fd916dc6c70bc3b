# Members that rely on others, batches by place, and lost capacitors

> What else left the fast path, or was computed again in every batch?

The machine was busy, so work is counted. It is in millions of buses that a group of sixteen passes, with a narrow group as two thirds, in a warm snapshot.

## A member's last plant

An area failed every outage that took its last plant to a limit, as if the island had lost control of its voltages. In `members-120` that was 16 of the 41 solvable hard outages.

An area that is [told that others hold the voltage](weighing-each-dip.md) now goes on, if no bus has moved by over 5%. That leaves 2. The four firmest areas still guard, so the owner hands on an outage that darkens a tie of each of them.

The prototype also stopped calling such an area weak, and its states lay within 7e-5 pu of the general path's, where 1e-4 is allowed. Here it stays weak, so the outage is solved and rounded finely, and takes up to nine exchanges.
Only its frailty is no longer the utmost. The oracle finds no fault in five public cases that were cut into 10 to 80 areas, with states within 2.5e-5 pu.

## Batches by place

Each batch computes the responses of its lost lines' ends and of the plants that switch. Batches were sorted by reach alone, so each needed the plants of the whole area.
They are now sorted by reach in classes of a factor of four, and then by the order of elimination.

| `faults-65k` | Responses | The owners' sweeps | Exchanges of all batches |
|---|--:|--:|--:|
| By reach | 233 | 169 | 678 |
| **By class, and then by place** | 131 | 164 | 648 |

`members-120` has 437 exchanges for 418. Peers see which outages share a batch, and so that those tend to be neighbours. The privacy page now says so.

**Not built:** one store of the plants' responses for all of an owner's batches. Each batch watches other buses, so that store would need every bus: 160 MB for the largest area.

## A capacitor that is lost

Two guards weigh how much of a path is a series capacitor or a negative winding. Both counted the line that the outage takes away, across which the steps are then largest.
That was half of the trial reads that owners tried in `stitched-62k` and `members-120`, by their buses. Each cut now takes its line out of that sum.

A trial read is spared if the area, held at its X-nodes, comes back in four iterations. Half did not, and were iterated to the end all the same. They now stop there.

## Trial reads after a step

Every state with a moved device was [read back on trial](../../bugs/results/settled-states-unreadable.md), which was 39% of a cluster's CPU with `--settle`. The two states that had needed it were a shift of 78 degrees, and a shifter in a stiff tie.
A trial is now made after a step of over 0.1 in ratio or angle, a step in a tie or a stiff link, a line that closes, any move beside a pinned group, and a change of a power or shunt that takes some bus far.

In 1,000 outages of a synthetic named model, that is 42 trials for 289. With every trial forced on, none of 16,064 reads of 150 random named models failed, and the rule spares about a quarter of those.

**Not built:** no trial for a round that another will follow. The lanes do not know that when they record it.

## The plants' sums

In `members-120`, the large areas tell of 50 plants on average, over hundreds of ties. Eigen's products are compiled for SSE2, and took 14.3% of the batches. With `multiply_add` that is 6.0%, of which 3.7 is the eigenvalues.

## What stands in the way now

A warm snapshot of `faults-65k` hands on 88 solvable faults, for 330. Its batches take 4.55 times their sweeps and forward solves, for 6.70, though they now also finish those 242 faults. That is 57 to 63 CPU-s on busy cores,
where the floor is estimated at 45. No verdict of two snapshots has changed.

| Part of the batches | Share | What would cut it |
|---|--:|---|
| The owners' iterations | 36% | A group takes 4.3, of which its lanes use 72%. Later solves fill only half of their lanes |
| The other areas' answers | 29% | They keep no curvature from the last snapshot, so a first question mostly takes two sweeps |
| Trial reads | 9% | Each packs and factors its whole area, and a sixth of that is `InteriorImpedance`. A read that began from the base factors would be another rule for stored states |
| The boundary's products, in double precision | 6% | |
| Ladders | 3% | |

The 88 take 23 CPU-s, and the 125 collapses as much. Of the 88, about 40 are too weak or switch too many plants for the base factors. Some 25 dip at the ties, which only a ladder that all areas climb could settle.

**Tests.** `SmallMembers.*` and `NegativeReactance.RaisesNoDoubtOfThePlantsOnceItIsLost`.
