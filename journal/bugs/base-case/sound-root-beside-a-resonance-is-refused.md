# A sound root beside a resonance is refused

Bug `sound-root-beside-a-resonance-is-refused`, from the kept case 11768218, whose file used to excuse the refusal.

**Cause.** Its root has a bus at 0.33 pu, and the oracle can unload it. But the five signs are − − + − −, and J₀⁻¹J has the eigenvalues −0.14 ± 0.09j.

**Tried.** [Counting the modes](series-capacitor-hides-two-noses.md) does not help: that pair lies where the modes of two feeders past their noses do, so a test that passed it would pass them.
Only following the unloading curve tells them apart, and no question between centers does that.

**Fix.** The curve can be followed the other way with the questions that exist. If only lower roots were met, all areas load the network from nothing in lockstep. A root that this reaches with no turn is upper, and every cut finds this one.

**Cost.** With up to 100 ties, a refusal that has met a lower root follows that curve too, beside the other searches, unless it has plainly collapsed in long steps.

**What remains.** Three of this case's outages fail the same signs, and are [`undetermined`](../hard-outages/unbroken-curve-is-not-connected.md).

**Test.** `test_a_base_case_is_solved_whose_signs_turn_twice_beside_a_resonance`.

Five more kept cases ran with the guard against resonant loops turned off. They now only show that it refuses them, and that switch is gone.
