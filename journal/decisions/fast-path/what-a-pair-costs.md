# What each outage costs each area

> What is left beside the sweeps, in time and in bytes?

## The problem

Every area answers every outage. After the [linear bound](a-proof-in-place-of-a-sweep.md), five in six such *pairs* of a
long list needed no sweep, and yet the work around the sweeps was 40% of the batches' CPU.

The figures are for the second snapshot of `stitched-62k`, on one thread of a shared Zen 5: its *short* list of 3,000
outages (65,000 pairs), and a *long* one of every fourth of all its outages (335,000 pairs). The load changed the speed by
up to 1.8 times, so times are scaled by that of the sweeps in the same run, which these steps left alone.

## The roofline

A boundary has 140 values on average, and a product with an area's equivalent 24,000 multiplications. A core does 16 in a
cycle, so that is 0.43 µs, and about 0.7 µs beside a busy sibling thread. A code in 8 lanes needs about 2 cycles a value.

| µs for a pair of the long list | Before | After | Floor | What sets the floor |
|---|--:|--:|--:|---|
| The owner packs | 0.84 | 0.28 | 0.1 | The code |
| The area unpacks and predicts | 1.63 | 0.84 | 0.25 | The code, and one product for the 39% that are not faint |
| It proves, and records the state | 1.85 | 0.94 | 0.3 | A product and a half for a quarter of them |
| It codes the corrections | 0.23 | 0.17 | 0.05 | |
| The owner finds the mismatches | 0.98 | 0.95 | 0.43 | One product |
| **Those together** | **5.5** | **3.2** | **1.1** | |
| A sweep, if it is needed | 32 | | | [The lanes' own](the-lane-kernel.md) |

The owner's `expand` is one more product for each pair.

## What each step gained

| Step | By itself |
|---|---|
| The same Exp-Golomb code, for 8 outages side by side in lanes, straight from the owner's matrix | Packing takes 2.0 ns a value, from 6.0. Stored bytes are the same. Alone, packing and unpacking take 1.2 and 1.7 ns with AVX-512, and 1.8 and 2.8 with AVX2 |
| [Faint questions](../../../docs/internals/linear-bound.md#faint-questions), whose correction is proved to round to zero | No product for 61% of the long list's pairs, 40% of `continent-250k`'s and 13% of the short list's. The answers are the same to the bit |
| One string for a question's boundaries, and one message for its proved states | Eight allocations fewer for a pair, and no copy of the exponents. Timed only with the two above: 1.32 s to 0.69 at the areas |
| A plant at a limit may pass its setpoint by what a sweep leaves unswitched | Swept pairs of the long list fell from 55,600 to 38,600, but the groups' work by only a tenth |
| Later questions as changes from the one before | Short list 13.95 MB to 10.55; long list 32.9 to 30.2 |
| Their answers as changes too, and proposals in the same code as answers | Short list 10.55 MB to 9.43, for about 1% more CPU |
| One reduction of the mismatches for both tests of the remaining error | One of three passes through the boundary system, for the outages that need both. Not timed |
| The bound's set-up on spare threads | The same CPU. An area's first questions all wait for it. Not timed |
| A case whose form is under 4 skips its draft | 0 to 8% of the long list's evaluations, in different runs. Nothing on the short list |

| MB of the batches, second snapshot | Before | After |
|---|--:|--:|
| `stitched-62k` | 14.0 | 9.4 |
| A bad day on it, at peak load | 17.9 | 13.1 |
| `europe-13k` | 23.3 | 17.5 |
| `west-10k` | 27.4 | 19.7 |

The plant was found by counting why each proof failed. One area of fourteen had proved nothing at all, since its base
solution had a plant 2e-7 pu past its setpoint, which the base case allows. The totals had hidden that.

Changes need the replica that answered before, so a batch's later questions no longer go to an area's replicas in turn. If
that one is gone, the batch loses one round trip, once.

## What lost, or was not built

| Idea | Result |
|---|---|
| Ask for proposals sooner: after a first gap of 0.003 pu, or a later one of 3e-4 that gained under 6 | The short list's exchanges fell from 121 to 115, and its longest chain stayed at 5. Proposals took three times the CPU. `west-10k` still needed 12 |
| Batches of 256 or 512 on the long list | 180 and 118 exchanges for 295, and half the narrow groups at 512, but no less CPU in the solver. They would hold more memory. Merging batches after their first exchange would gain no more |
| An order of the code for each row too | On recorded questions: 0.94 of the bytes |
| And each value against the one, or four, earlier rows that predict it best | 0.80 and 0.74 with the table; 0.82 and 0.76 on the long list. It needs a fit for each question, and a second packing for the store |
| An ideal entropy code with scales by row and column | 0.94 and 0.89. The code is not the waste |
| Leave an area's boundary as it was if it has moved by two steps of the grid or less, and do not ask again | Counted: 15% of the sweeps' work. But those two steps are mismatch, and the slack must stand still too |
| Prove a later answer from the last one's state | Counted: later questions are 56% of the sweeps' work, and 93% of that has moved by under 1e-5 pu. It is the largest gain left. It needs the margins of all limits at the evaluated state, and the responses with its plants switched |
| A first question as the change from the last snapshot's | A miss would cost a round trip, so a warm start could be slower than a cold one |
| The owner's mismatches from the rounding errors alone, in single precision or with the small entries bounded | Would save 0.3 to 0.7 µs. But the closing test would then trust the boundary solve, which today it checks |
| A tighter bound | Forms of 1 to 8 are a quarter of the long list's sweeps. The form is 7 times the true mismatch; splitting it in four would gain about 2, at five times the set-up |

## Wrong guesses

I expected the pending flows to force most second evaluations, which a first-order correction of the answer would have
spared. Not one case failed by them alone.

I expected a low rank to halve the bytes. Eight earlier rows predict hardly better than four: what is left is the rounding, and
the corrections, which disturb each X-node by itself. The changes between exchanges, which looked like a detail, gave more.
