# A collapse that no center names

Bug `collapse-that-no-center-names`, found by a model tester of the solver's answers.

A plant reached QMAX during an outage, and the curve ended there. The margin was right, but no center listed a bus that gave way, so each
console said that the collapse was in another center.

A bus was named only if it had moved by 0.02 pu, and a limit can end the curve before any has. The least move is now also bounded by a
quarter of what the fastest bus covers at its present speed, so on a flat curve the fastest buses are named. It costs nothing.

Test: `HardOutages.NameTheBusesThatGiveWayThoughALimitEndsAFlatCurve`.
