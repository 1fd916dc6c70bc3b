# Refusing a base case sooner

> Which searches does a base case without a solution still need, and what decides that, if not its size?

**The problem.** Heavy readings took 40 to 123 round trips to refuse, and a minor island with no headroom held `strained-62k` up for 129: 14 s between centers 40 ms apart.
A trace of each search's first and last exchange showed two long poles. Newton's method from other starts wandered for its whole budget of 80, and pivoting among drawn limit states took 90.
Which of them ran depended on the number of ties, so a large network also went without two searches that a small one had.

**The rule.** Pivoting finds the states that opposed plants hide. Every area already tells whether it has any, and if none has, the island has none, wherever its borders run. So that bit and the curve from no load decide, and size only sets a budget.

| Change | Gain by itself, read from the traces |
|---|---|
| Without opposed plants, no pivoting beyond a sound root, nor where both curves end steeply near the whole load | The minor island: about 85 exchanges fewer |
| A sound root ends the search if no plants are opposed and over three hold a voltage, since it is then the only one | Three heavy snapshots that have a solution: 45 exchanges become 5 |
| Without opposed plants, Newton's method gets 20 exchanges, and its 80 only if the curve from no load has not collapsed | 60 fewer wherever it wandered |
| The later searches begin as soon as the direct solve fails, with many ties only if an area has met a nose | 6 to 30 fewer |
| With many ties, pivoting and loading from nothing run too, the first within 1 GB of estimated answers | None: it is the guard that size used to switch off |

| Exchanges of a refusal | Before | After |
|---|--:|--:|
| 150 buses, seven sets of heavy readings | 40 to 104 | 27 to 51 |
| `strained-62k`, one area's reactive load times 3 | 123 | 27 |
| `strained-62k`, one area's load times 1.6 | 113 | 62 |
| `europe-13k`, one area's reactive load times 4 | 73 | 36 |
| `west-10k`, just past its nose | 107 | 45 |

**A wrong guess.** I first dropped pivoting wherever no plants are opposed, and 12,000 random networks agreed. A test of the fast path then found feeder network 4747 refused, once padded: resistances tangle its limits.
Its curves end flat, so a base case with no root still pivots unless its nose is steep.
I also let an early nose from no load count though the model's curve had come near the whole load. The regression `resistive-feeder-seems-overwhelmed` showed that, after it had been on main for five minutes.

**What it loses.** Nothing else that was found. Even with that first form, no verdict and no finding of the audit differs in 4,000 random networks, 4,000 with narrow ranges, 4,000 with feeders, 500 overloaded ones, and the 268 kept cases, padded or not.
Their mean exchanges fell from 25 to 22, 60 to 33, 16 to 14, 120 to 79 and 57 to 52.

**Why not a dozen.** A ladder of six shares in each exchange refuses in 6 to 13, by an earlier prototype, but only by leaving out relaxation and the flat start. Each of those takes 11 to 20 exchanges in a row, after
two or three for its start, and the method promises both. So the ladder would save nothing while they stay, and was not built.

**Starts that are shared.** The minor island still took 41 exchanges, though its searches had ended at 27. A trace showed why: each made its start again in its turn, the curve
that follows the one from no load never ran ahead, and Newton's method ran twice since an unused flat start was missing. With those mended it takes 24, and no verdict
differs in 1,650 random base cases. Their mean fell by only 1 to 3%, since pivoting rules it. A large refusal gains 4 exchanges.

**An overload was `late`.** I scaled the models' loads and units and kept their first snapshots, which restate most loads but only half the units, so generation is far too high. At 1.3,
`stitched-62k` took 144 exchanges and 267 MB, and `west-10k` at 1.5 took 161 to 199. With loads and units all scaled alike it takes 26 to 38. Their noses lie inside an area,
so the X-nodes show no steep curve, and the long Newton and the pivoting ran: 85 exchanges, and most of the bytes. Leaving them out would switch a guard off by size.
So they still run, but the deadline may end them once the curve from no load has turned, no plants are opposed and no root has been met. The snapshot is refused either way, and now
it names suspects. With few ties the old rule stays, since there the last resorts do solve kept cases.

That alone was not enough, as a real federation of `west-10k` at 200 ms showed: it was still `late`. The direct solve and the model's curve wandered for 28 and 56 exchanges in a row, so hope was given up only at 103.
Now the later searches begin at 16 exchanges in place of 32, Newton's method from other starts begins once the curve from no load has turned, and their ends give up hope even while the model's curve goes on.
That is at 62. The same run ends `diverged` after 24.7 s, with two suspects. It is a single run, on a busy machine.

**What stands in the way.**

- A network with opposed plants still takes up to 700 exchanges. In the random ones, which are full of series capacitors, one base case in ten takes over 65. None of the large studies has such plants.
- The curve from the model's voltages can wander for its 56 exchanges, as in the row with 62. Its root would come first, so the others wait for it.
- Outages still wait for a minor island. They name the base result by its digest, which covers every island, so not waiting needs a result in two parts.

**The last resorts side by side.** A collapse that limits make has a flat nose, so with many ties the upper twin, the long Newton and pivoting all ran, one after another. They now begin once the usual searches have ended in vain,
and still count in their turn. Four Texas snapshots with no solution took 967 exchanges, 842 with the first two ahead, and 563 with all three, for the same bytes. That is 107 to 168 each, of which pivoting takes 80.
