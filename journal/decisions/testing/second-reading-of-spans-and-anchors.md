# A second reading of spans, anchors and the moved tests

> Do the shortcuts that came after `f227f93` keep the verdicts right, and are the tests as strict as before?

The reader had derived none of it. Each doubt became a network, which `solve_study --audit all` judged with the old program and the new.

## A nose in a dip

A span, a link and the fast path all look at the two ends of a way. So the question was what can happen between ends that look calm.

Ten buses with plain lines show it. An outage loses a source of reactive power beside one plant, and a larger sink beside another. The first plant reaches QMAX, and its
voltage falls. Then the second reaches QMIN, and pushes that voltage back to the setpoint. Both ends and both tangents are flat there, and a feeder has its nose in the dip.

| Check | Its answer, where the curve turns at 0.304 | In `f227f93` | Cause |
|---|---|---|---|
| The span | A margin of 0.923 | Right | Its test for detours took one norm over all X-nodes, so one that moved by 0.017 pu hid the dip at another |
| One link | `connected` | Wrong too | A plant that touched a limit was tested only for several states |
| The fast path | `connected` | Wrong too | The same |

`80c0aa0`, `c0d9cdd` and `174961e` cured those. The cures were then tried on variants with random powers, limits, feeders and cuts. These many networks had a fault:

| The fall that takes the feeder to its nose | Networks | `f227f93` | Before the cures | `1c243b7` |
|---|--:|--:|--:|--:|
| 0.002 to 0.02 pu, in deep dips | 600 | 137 | 136 | 0 |
| The same | 1,400 | Not run | Not run | 0 |
| 0.0005 to 0.006 pu, in shallow dips | 500 | 159 | Not run | **24** |
| 0.002 to 0.02 pu, with a third plant that gives way first; the last column is `c511bf0` | 300 | 63 | Not run | **27** |

**So the kind is narrowed, and not cured.** The cures have thresholds of 0.004 and 0.005 pu, and a feeder can stand nearer to its nose than that. All 24 were wrong in `f227f93`
too. Blaming only the thresholds was a wrong guess: [most came from a span's short step back](../../bugs/hard-outages/a-nose-hides-in-a-dip.md), which `6a50d2c` cured.
The 7 that remain are the open bug `nose-in-a-shallow-dip`. The area with the feeder knows how weak it is, so a cure probably needs its word, and no fixed threshold.

The last row came from reading `corners.cpp`, which traces only the plants that some Newton step has switched. If the two outer plants switch in one step, the middle one never does.
Links miss it too where that plant is a neighbour's. All 27 were wrong in `f227f93`, and as many are in `6a50d2c`. Two are kept as `nose-in-a-dip-among-three-plants`.

## The fast path's bounds

The rounding of a sweep, the calm buses, the proof from an anchor and the trial solve were read against their code. No wrong step was found.

| Doubt | Finding |
|---|---|
| The pending flow goes by the base factors, in which a plant hides all reactive residuals behind it. It may have switched since | 117 networks put up to 1,000 small residuals behind such a plant. None had a fault, and the worst voltage was 1.3e-5 pu out. The guess had been 3e-4 |
| A step from an anchor could reach a limit that is not on its list | The clearances cover the longest step, with its remainder |
| A device could read a voltage that the anchor lacks | The nodes that it reads do not depend on their values |
| An anchor's error could add up along a feeder | A step moves no voltage by over 2e-4 of itself, and its error is a small part of that |

Before the cures, the audit also found no fault in 500 random networks from seed 771000000, in 40 larger ones with controls, or in 1,500 outages of a strained synthetic study.

Three things are estimates, and only tests support them: the rounding of an anchor's step, its factor for a group with a compensator, and the plants' test in single precision.
The last two came late, and were only read.

## The tests

The Python tests were compared by their syntax trees, with the constants and fixtures that each one reaches. The others were read commit by commit.

| Change | Finding |
|---|---|
| Tests moved and merged by topic | Limits, deadlines, workloads and seeds are the same. Constants whose names clashed kept their values |
| Eleven files became 17 folders of regressions | Figures, tolerances and idle buses are the same. They no longer pass through HTTP or a node's deadline, which none of them was about |
| `draft_test.cpp` became `sweep_test.cpp` | Rightly replaced, since drafts are gone |
| `PathCode` counts a shared test of the branch as an exchange | It had one of its own before, so the allowance is the same |
| `LaterBounds` allows for the error that an anchor inherits | A draft loosened every case, with no cap. It landed only for areas with groups, which are new, and with a cap |
| Skips for namespaces, overlays and `promtool` | They are narrower |
| The planted bugs' snippets | They follow the code, and plant the same faults |
| `SmallBlocks` counts the bytes of the new heap | The limits are the same, and the old count could no longer fail |
| `bench.validate` excuses a peer's root on the lower branch | Only where Tieline has none. It uses Tieline's own rule, so only the oracle can now show a sound root that this rule rejects |

**One test was weakened, and is restored.** `65eb592` replaced the timing of snapshots at a cut-off second site, which had failed once in CI, by a count of the requests that wait there.
The count caught the original bug, but no other slowdown of the real transport. So `182e55c` put the old test back, unchanged. In four runs on `c511bf0`, a snapshot took 0.92 to 1.02 times
as long after the cut, where 2.5 is allowed. That load caused the one failure is likely, and not proven. No other test of `f227f93` was found weakened, up to `6a50d2c`.
