# A second reading of the limits on the effort of collapses

> Is the rise of a test's limits wholly the cost of the descent?

5ca7d3b3 added the [descent](../hard-outages/descending-beyond-the-turn.md), and raised both limits of `ALargeNetworkNearItsNose.SeeksNoRootBeyondItsOrdinaryCollapses`.
A model that wrote neither read the change. It ran the test at a0258622, and again in a build that skips the descent and lets no other search wait for it.

| Exchanges of the 37 collapses | Sum | Most |
|---|--:|--:|
| The old limits | 166 | 12 |
| Without the descent | 146 | 8 |
| With it | 170 | 13 |
| With it, as its author measured at 5ca7d3b3 | 172 | 15 |
| The new limits | 175 | 15 |

**Yes, wholly.** Without the descent, the same code keeps well within the old limits. With it, 19 collapses take one exchange more, one takes five more, and none takes fewer.
So it costs 24 exchanges, or 16%, which is more than the limits rose: it also used up the room that the old ones had. The commit before it was not built for this.

**The test is looser, and the old one was not wrong.** It counts effort, and the descent cures a wrong verdict, so the cost is kept. The network, the outages and the demand that all 37 collapse are unchanged.
The new limits lie closer above the counts than the old ones did. They still reject the two dearer designs that the test names, by their authors' counts of 31 for one outage and 279 for all.
