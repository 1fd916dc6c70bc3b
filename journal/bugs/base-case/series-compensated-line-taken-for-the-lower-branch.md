# A series-compensated line was taken for the lower branch

Bug `series-compensated-line-taken-for-the-lower-branch`, found by a model tester of the solver's fixes.

A plant fed a load over a line with 36 to 70% series compensation, at 81 to 97% of its nose. With the parallel line lost, the outage was
`undetermined`, and a snapshot with that line open was `diverged` or left a minor island with no voltages. It came with the
[one rule for roots](low-root-published-and-kept.md); the release before solved all of them.

Higher setpoints lessen the current. The bus between the capacitor and its line stands high because of that current, so it falls, by more
than the rule allowed.

A bus with no load and no output has no nose of its own, since its voltage follows from the others'. It now counts only below 0.8 pu. It cannot
be left out altogether: between two plants that are past a right angle, it is the only bus that falls. The oracle had the same
mistake, and has the same exemption. The fix costs nothing.

If that bus has a load or a unit, it still counts. That is the open bug `tapped-series-compensated-line-refused`.

## A small lift is not always a steep fall

Kept case 43021 had begun to fail, and the first guess was that this change had done it. It failed without it too. The conductor is told only a
lift, and took a small one for a steep fall, which rules out a root without a twin. But a bus at 1.24 pu has a small lift because little room is left
below 1.5 pu; it fell by only 1.4. A fall of under 3 now always gives a lift that says so.

Tests: `NetworkOfAnySize.TakesNoSeriesCompensatedLineForTheLowerBranch`, and `RareNetwork` for 43021.
