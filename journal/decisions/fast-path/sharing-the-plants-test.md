# Sharing the test of switching plants

> What made that test cheaper, and how far is the fast path from its roofline?

## The problem

The test that the limits allow one state took 36% of the fast path on `west-10k`, 11% on `members-120` and 10% on `faults-65k`. Each area factored, mixed
and coded its plants for every outage, and the owner passed over its whole reduction twice for each.

The machine was shared, and CPU times varied by 15%. So each figure below is the test's samples over those of the lanes' solves in the same profile, which these changes do not touch.
Each is one run, and good to about a tenth.

| Change, each on top of the last | `west-10k` | `faults-65k`, the owner's half |
|---|--:|--:|
| None | 0.87 | |
| An area keeps what it has told of each set of plants, and the owner solves once for equal responses, in passes of many outages | 0.62 | |
| The reduction moves runs of columns, with one area's together | 0.60 | |
| Products read and write scattered rows in place, and a pass has 96 columns for 256 | 0.46 | 0.21 |
| The owner expands its own X-nodes once, and not each of its plants | 0.48 to 0.56, no gain | 0.11 |

All of the second row's gain is the areas'. I had expected wide passes to help the owner, and they gained nothing: its time went into gathering,
zeroing and scattering rows, and wider matrices left the cache. A form that is nearly diagonal now skips its Cholesky factors, with no gain that could be measured.

## Larger batches

With 32,000 single outages of `stitched-62k`:

| Outages in a batch, after an owner's first 512 | Exchanges | The batches' CPU time over the hard outages' |
|--:|--:|--:|
| 128 | 508 | 1.97 |
| 256, chosen | 334 | 2.09 |
| 512 | 278 | 1.81 |

The solver gains nothing sure, but a cluster sends a third fewer questions. It was not timed there. A batch is one thread's job, so 512 would risk the latency.

## What lost

| Idea | Result |
|---|---|
| Four more exchanges for an outage whose gap is within the tolerance after twelve | It kept one or two more of `west-10k`'s on the fast path. Those that fail anyway would lengthen the longest chain |
| The owner goes on drafting below the estimate of a draft's rounding, while that gains threefold | A quarter of its first exact evaluations became drafts, which is about 2% of all sweeps |

## The distance from the roofline

A cold snapshot of `faults-65k`, before impedance was judged by bus, in millions of buses swept by a group of lanes:

| | Solves | Drafts | Exact evaluations | Of those, in lanes that still moved |
|---|--:|--:|--:|--:|
| At the owner | 52 | 128 | 116 | 54 |
| At other areas | 139 | 138 | 175 | 123 |

An exact evaluation took 50 ns for a bus on the busy machine. Its arithmetic would allow an estimated 10 ns. No line of it has over an eighth of the samples, and the largest is a prefetch:
a group in an area of 20,000 buses works on arrays of 2.5 MB each, beyond the second-level cache.
The owner sweeps its area seven times for each outage, counting idle lanes, where one would be the floor. So the next large gain is to sweep less of it, with cells that are
proved linear. That was not built.
