# A machine that hung through an amendment ousted its successor

Bug `woken-old-machine-ousts-its-successor`, found by a model tester of the operator's tools.

**How it showed.** A machine hung, an amendment was adopted, and the machine was replaced. When the old one woke, the new one exited.

**Cause.** The old process learnt the amendment first, and began a new run. That run had never held the seat, so it took the
successor for [an earlier boot](replaced-machine-returns.md).

**Fix.** A run is given the boots of its process since one was seated. Any other that takes the seat displaces it. A flag would not do: others
can seat the run before, in the moment between the amendment and its end.

**Cost.** None.

**Test.** `Amendment.AReplicaThatHungThroughItLeavesTheSeatToItsReplacement`. The tester's script holds.
