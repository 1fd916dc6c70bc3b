# The signs of the lower branch, checked under less load

Bug `tapped-series-compensated-line-refused`, a variant of a find by a model tester of the solver's fixes.

**How it showed.** With 0.1 MW of load between a series capacitor and its heavily loaded line, a snapshot at 0.97 pu was `diverged`.

**Cause.** A bus that falls as the setpoints rise was taken as proof of the lower branch. It is only a sign. That bus stands at the
source's voltage plus the capacitor's drop, and higher setpoints lessen the current. Idle buses had been exempted, then only in
areas with a capacitor, and each such rule was wrong one way or the other:
[a star point](star-point-hides-the-lower-branch-again.md), [a capacitor across the border](capacitor-across-the-border-refused-again.md).

**Ways that were weighed.**

- The sign of the whole determinant. With negative reactances it has no fixed meaning, so it needs the determinant at no load as well,
  in every solve. Two pockets past their noses cancel. It is used only to see that a root keeps its side.
- Weighing a bus's fall by its load. That misses the idle bus between two plants that are too far apart.
- The definition: the upper branch is the one that leads to no load without a nose.

**Fix.** The last, and only for a root that shows a sign. All injections are halved, up to twice, with the limit states fixed. If Newton's method
ends with the same determinant and no sign, the root is on the upper branch. All exemptions have gone. The oracle does the same in eleven short steps.

A wrong guess: that a bus on the lower branch goes on falling. In the kept case 170098126 one at 0.74 pu sinks to 0.41 at half load, and
rises with the setpoints there. So a bus that sinks below 0.8 pu as the load goes is a sign too. Counting any bus that low lost the upper root of the kept case 5214000.

**Cost.** About seven exchanges for each halving, at roots with a sign. A root with a bus that falls from below 0.8 pu is not followed, which
spares the twinless outages of the large studies. A bus beside a capacitor that stands so low is still misjudged.

**Tests.** `NetworkOfAnySize.TakesNoTappedSeriesCompensatedLineForTheLowerBranch`, on every cut, and `tests/solver/regressions/tapped-series-compensated-line`.
