# One cut got a solvable feeder refused

Bug `borders-get-a-solvable-feeder-refused`, found by a model tester of the verdicts.

**Cause.** In that cut the curve from the model's voltages ended at 0.92, among tangled limits. The curve from no load ended early, which was taken for a plain collapse, and so the search among limit states was left out.

**Fix.** The curve from no load proves nothing once the other has come within a tenth of the whole. Such a base case takes up to 80 more exchanges if it has no solution after all.

**Wrong guess.** A flat start in whole steps did not help: its switching went round in a circle.

**Test.** The regression `resistive-feeder-seems-overwhelmed`.
