# One cut link stalled every exchange

Bug `one-cut-link-stalls-every-exchange`, found by a model tester of the record against every promise.

**How it showed.** Replica 0 of every center stood at a common site, which lost its link to one center's main site.
Snapshots of 3.8 s took 15 to 31 s, and some were refused.

**Cause.** Those replicas still reached one replica of that center, which was parted from its siblings and had nothing
to announce. So they never pinned, yet did not count the center as lost, and held each request for a second.

**Fix.** A replica that says it is stranded no longer counts as a way to its center, neither for losing that center nor
for vouching for it. As before, only one whose sibling does reach the center steps aside.

The first version did not ask whether those replicas were a minority. In two of 2,000 storms, centers then kept each other
stranded after all faults had ended, and nothing was published again.

**Cost.** None seen.

**Tests.** `CommonSecondSite.CostsLittleWhenItLosesOneCentersMainSite`, and the race in `tests/node/test_links.py`.
