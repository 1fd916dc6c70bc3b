# A read moved a weak feeder off its exact state

`weak-feeder-state-is-inexact`. The audit of 0.9.0 found it: in graft 1010240001 of `case2383wp`, `generator-253` was 1.1e-4 pu from the curve's end, with a bus at 0.551 pu.

**A wrong guess.** We had taken it for an iteration that ends too early, and planned a last step with fresh factors. But the outage closes in the same exchange, with the same gap,
when it is solved alone, and is then right to 7e-7 pu. The stored X-nodes were as good both times.

**Cause.** It was the read. Newton's method found the exact root, with residuals of 1.4e-9 pu. The stored sketch of the tie flows was 1.2e-5 pu off that root's, by the rounding
of single precision. Alone it was 1.6e-6 pu off. Past 1e-5 pu the read closes such a gap with the least residuals. Beside a nose the losses are most sensitive at the weak bus, so
it put 3e-7 pu there, which moved the bus by 1.6e-4 pu.

**Fix.** A gap within the tolerance of the ties is no reason to move a voltage by more than twice that gap. The read then keeps the exact root. A move of over 0.01 pu is still taken,
since it may lead to the twin that was stored. Published solutions gain from it too, and nothing stored has changed.

| Other ways | Why not |
|---|---|
| A trial read of every weak outage, as it is saved | A Newton solve for each outage that a weak bus feels, in every snapshot, and no help to what is published |
| No residuals at buses with a high magnification | Beside a resonance those are just the buses that need them |

**Left.** A sketch that is over 1e-4 pu off is closed as before. No such weak case is known.

**Tests.** `WeakSpot.TheRoundingOfASketchMovesNoFeederAtItsNose` shifts the sketch itself, so no processor's rounding matters. `tests/solver/test_audits_at_real_size.py` has the graft.
