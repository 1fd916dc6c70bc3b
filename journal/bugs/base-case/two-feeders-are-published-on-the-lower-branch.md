# Two feeders were published on the lower branch

Bug `two-feeders-are-published-on-the-lower-branch`, found by a model tester of the verdicts.

**How it showed.** Two feeders of a four-bus case were published at 0.35 pu for 0.88. With heavy compensation their lower roots lie near 1 pu, and those were published from flat voltages.

**Cause.** Two noses leave the five signs alike, and only an outage's searched roots took the test for two noses.

**Fix.** Every root takes one test. The old one could not serve: it let an area's own nose pass if no voltage sagged, and refused any two areas whose signs turned. Now an area that is past a nose
is excused only if the boundary system has a mode that went through a pole. Along such a mode the stiffness rises from weight to weight, but for one jump, while through a nose it falls.
The iteration also goes on for up to 200 steps, not 48, while a mode neither fades nor grows. No new field crosses, and 0.7.0 ignores the old one in a base case, so the rules need no gate.

**What failed first.**

| False alarm | Why | Remedy |
|---|---|---|
| Groups that regulate a remote bus | Held X-nodes take that bus out of reach | The area's test holds the members' own buses |
| Kept case 2356560 | Just past a pole the mode hardly grows | A mode that merely lasts may excuse an area |
| Kept case 7466525 | The pole lies below half the weight, and the rest is flat | A mode that has turned by then is a resonance |
| Two roots of kept case 7820560 | A complex pair, 50 degrees off the axis, that turns at a light load | A mode counts if it turns straight round, as that of twins does, or turns after half the weight |

**Limits.** Only the boundary's strongest mode is seen, so a true resonance at one border could hide twin noses elsewhere. Each area takes some twenty more solves in each test.

**Test.** `TwinFeeders.*` in every cut, the regression `four-feeders-past-their-noses`, and `RandomFeeders.PassTheAudit`.
