# Auditing what crosses between centers

> How would a leak between centers be noticed?

The promise is a list of what may cross. A search for planted marks shows that little, since a leak can be encoded in
ways that nobody searches for. So the audit has several parts, each for what the others miss.

| Part | Misses |
|---|---|
| Marks in every number and digest | A mark that is hashed, scaled or summed |
| Two runs with different bus numbers and rows, compared message by message | Loads and impedances, which rightly change the traffic; anything inside a digest |
| A bound on every list, and codes that must pack again to the same bytes | A private quantity in a field that belongs |
| The list in the docs | Whatever a person lists wrongly |

The second part is the cheapest and the strongest for names. It is possible because the simulator is deterministic.
A planted leak of a bus number modulo 7 matches no mark, and it is caught.

## Marks and chance

Giving each load and impedance its own odd value was the first idea, and was not built. By estimate, thousands of marks
against Jacobians in single precision would match by chance in every run, and someone would soon loosen the test.
Values are instead moved to a ladder of eight per octave, and a list of floats needs two different matches. Doubles
need one. The price is that a lone single-precision value in a list goes unnoticed, if it also fits the list's bound.

## Recording real processes

An option that dumps peer traffic could be left on, and a copy of the node's wiring in a test would not be the product.
The linker's `--wrap` on `Transport::start` gives the product's own objects with a recorder behind TLS, in 40 lines.

## What it found

No mark crossed. Both leaks were found by reading the code against the list, and then shown by a test before the fix.

1. **A batch's size gave away the owner's bus count.** It was 400,000 divided by the node count, in steps of 16 from 32
   to 128, and a question lists its keys. The same 300 outages made 3 batches in a study of 2,400 buses and 7 in one of
   24,000. The tenfold test could not see it: both of its sizes were below the first step. Sizes are now constants.
2. **An area with negative net load made every area disclose its load**, with nothing split. Negative load matters only
   when some area has a piece with no tie, which might then be the main island. A survey now needs both.

A wrong guess: the first test expected no survey in an ordinary snapshot, and saw one. It went away once the outages
that split the network were dropped from the list. That is allowed, but it means that one such listed outage discloses
every area's load to its owner in every snapshot. The docs say so in bold.

Left as they are, and documented: the order of keys follows the owner's list, and `mode_label` and the other marks of
Newton's progress tell how hard an area was to solve.

## Sizes

The largest envelope of each kind, in bytes, with 3 centers, 12 ties and 40 outages, before the batch sizes changed.
The cut differs a little between the two studies, and that explains the growth: a Jacobian has 2n(2n + 1) floats.

| Buses | Most half ties | Outline | Equivalent | Newton answer | Batch answer | Manifest | Sealed |
|---|---|---|---|---|---|---|---|
| 300 | 10 | 805 | 2,277 | 2,267 | 353 | 1,105 | 266 |
| 3,000 | 11 | 827 | 2,624 | 2,661 | 390 | 841 | 266 |

One simulated run with all faults sends about 6,200 envelopes between centers, with 215 different fields set.
