# Wide groups lose collapses, and double the memory

Bug `side-searches-spend-the-snapshots-budget`, found by a model tester of the solver's answers. A regression from [the cure of long chains](lockstep-at-noses-fills-the-cycle.md).

**How it showed.** `case300` in three areas with 47 ties has 54 collapses. With no deadline near, 13 to 15 were `undetermined`, where 5 to 7 had been. The largest replica took 1,300 MB for 600.

**A wrong guess.** The name blames the searches that run beside a curve and are dropped. But the old groups alone bring back the old verdicts, with those searches still charged.

**Cause.** A modest area had twelve outages under way in each group, where it had had three. So nearly all collapses ran at once. Their points added up, and when the snapshot's 300 MB ran out,
more of them were half done. Both grow with the square of the ties.

**Fix.** Only a network of up to 32 ties has wide groups. Groups choose no root and no margin. One run of each, with the tester's script:

| | `undetermined` | Largest replica |
|---|--:|--:|
| Wide groups | 10 | 1,320 MB |
| Wide groups, and a bound of 600 MB | 0 | 1,410 MB |
| The fix | 5 | 758 MB |

The higher bound was not taken: it leaves the memory, and doubles what a snapshot may send.

**Cost.** Between distant centers with over 32 ties, collapses again wait for each other, though each chain stays as short as it was made. That was not measured. The threshold is a
judgement, below the 44 ties at which the tester saw 1,600 MB.

**What remains.** The last five pass the bound, as before that cure. That is part of [lockstep-at-noses-fills-the-cycle](lockstep-at-noses-fills-the-cycle.md), which is open.

**Test.** `AModestNetworkWithManyTies.HasFewCollapsesOfAGroupUnderWay` counts the outages in each question: 8 without the fix.
