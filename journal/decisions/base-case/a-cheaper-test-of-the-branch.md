# A cheaper test of the branch

> What can be cut from the test of a base case's branch, without publishing anything untested?

**The problem.** The test was an exchange of its own, and half of the base case's serial time: first at the largest area, then at the combiner. Three lower starts of `strained-62k` also spent 1.8 s each in it.

| Change | Gain by itself |
|---|---|
| Each power of the search for reversed modes takes the factor that shortens the vector most | 20 to 50 solves become 4 to 18. The combiner's test of `europe-13k`: 218 ms of CPU become 150 |
| The combiner takes the areas' matrices where it copied each twice, and reads a change without coding it again | `europe-13k`: about 310 ms become 218 |
| The sixth factorisation runs beside the five, and an area's modes beside its blends, which it also codes side by side | No CPU. With spare threads, the serial part is one factorisation and the solves, at each end |
| The test shares the last exchange, if Newton's step to it is under 1e-6, or 1e-4 with few ties | One round trip of five, in most snapshots of `stitched-62k`, `strained-62k` and `west-10k` |
| An owner counts its own hidden noses only once the signs agree | A lower root in the owner's area no longer costs a Krylov space of 64 vectors |

**Why any factor will do.** A reversed mode has its eigenvalue μ of B⁻¹J₀ outside the circle of radius 2.5 about 2.5. A factor c of 0.4 or more has |1 − cμ| < 1 only in a circle inside that one.
So no such step shortens a reversed mode, and a vector that fades has none. Most μ lie near 1, where the Cayley factor of 0.4 leaves 0.6 of a mode and a factor of 1 nothing. What does not fade in 24 steps takes the old way.

| Option | Result |
|---|---|
| Sharing the exchange after a step of up to 3e-6 | Covers `members-120` too, but one guess in 18 was wrong. That sends all blends twice: 13 MB in `areas-70k`, to save one round trip |
| Testing beside the outages, and publishing only then | Not built. A prototype gained 50 ms of 560, failed four tests of rounds, and needs a base result that can be withdrawn |
| Sending the middle blends as differences from the ends' mean | Not built. Rounding alone leaves about 2 of their 4 bits, so 13 MB would become 10 |

**What stands in the way.** The blends are 55% of a base case's bytes, and all go to one combiner: 12.8 MB in `areas-70k`, a second at 100 Mbit/s. Only reducing them by regions on their way would cut that.
