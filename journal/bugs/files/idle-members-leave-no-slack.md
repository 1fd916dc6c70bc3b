# Members whose units all stand at zero are refused

`idle-members-leave-no-slack`. It is what the fix of `idle-units-leave-no-slack` left, and the model that wrote that fix
noted it. 0.7.0 published such snapshots, so the fix of `chosen-reference-wakes-an-idle-unit` caused it.

**How it showed.** If the swing bus was a non-member's and all running units made 0 MW, snapshots were refused as a
`shortfall`. Only a center under `--watch` with no tie to a member was spared.

**Cause.** One center's importer cannot know whether a neighbour has a unit to take the slack.

**Fix.** The centers decide it in each base case. An outline says `lacks_slack` if the area has no unit that shares and
no reference bus of rank 0. If all do, every running unit shares. That choice travels with the questions and the result,
like the MVA base, so outages, stored results and stand-ins follow it. A whole case always has a reference of rank 0, and
is solved as before.

**What failed.** Making an idle unit the reference gave the wrong flows of `chosen-reference-wakes-an-idle-unit`.

**Weighed.** A flag in each island's scope would also serve an idle island beside one that has its own slack. But
schemes and ramps build their networks anew from the grid, and each would have to carry it. Such an island is still
short.

**Cost.** Three flags in protocol 9, and no round trip. Peers learn that an area shares no slack, which its equivalent
showed already. Until version 9 is active, these snapshots are still refused.

**Test.** `tests/importer/test_idle_members.py`.
