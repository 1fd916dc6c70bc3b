# A seal's request overtook a manifest

Bug `seal-request-overtakes-a-manifest`. No tester found it: `FarSiblings.BuildTheSealThemselves` failed after a change in the store that only shifted the simulator's draws.

**How it showed.** A distant sibling was sent a whole seal that it could have built, in 5 of 40 seeds. That costs a round trip and the seal's bytes, and no answer.

**Cause.** The vault's request leaves just after the last relayed manifest, and may arrive first. The sibling then said at once that it could not build the seal.

**Fix.** It looks again after 5 ms. None of the 40 seeds sends a seal now. The test is unchanged.

**Cost.** 5 ms where a manifest is really lost.

**Test.** `FarSiblings.BuildItAlsoIfTheRequestOvertakesAManifest`, which sent 14 seals without the fix.
