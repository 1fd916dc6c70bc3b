# A sound root beside a resonance is refused

Open bug `sound-root-beside-a-resonance-is-refused`, from the kept case 11768218, whose file used to excuse the refusal.

**Cause.** Its root has a bus at 0.33 pu, and the oracle can unload it. But the five signs are − − + − −, and J₀⁻¹J has the eigenvalues −0.14 ± 0.09j.

**Tried.** [Counting the modes](series-capacitor-hides-two-noses.md) does not help: that pair lies where the modes of two feeders past their noses do, so a test that passed it would pass them.
Only following the unloading curve tells them apart, and no question between centers does that.

**Test.** `test_a_base_case_is_solved_whose_signs_turn_twice_beside_a_resonance`, which is expected to fail.

Five more kept cases ran with the guard against resonant loops turned off. They now only show that it refuses them, and that switch is gone.
