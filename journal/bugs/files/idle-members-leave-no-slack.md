# Members whose units all stand at zero are refused

`idle-members-leave-no-slack`. It is what the fix of `idle-units-leave-no-slack` left, and the model that wrote that fix
noted it. **It is still open.**

**How it shows.** If the swing bus is a non-member's and all running units make 0 MW, snapshots are refused as a
`shortfall`. Only a center under `--watch` with no tie to a member is spared.

**Cause.** One center's importer cannot know whether a neighbour has a unit to take the slack.

**What failed.** Making an idle unit the reference gave the wrong flows of `chosen-reference-wakes-an-idle-unit`. The
solver would have to decide that for each island.

**Test.** `tests/importer/test_rare_states.py`, which is expected to fail.
