# Nothing said that one disk had the only copy after a takeover

Bug `takeover-leaves-one-copy`. A model that tested 0.9.0 found it.

**How it showed.** The command said that nothing was lost, and the backup replica was healthy without a warning. Its disk was then lost, and 57
of 60 solutions with it.

**Cause.** Only the standbys knew that they owed the history.

**Fix.** They say so in each page of their log. A replica that has the history warns while those that owe it, or whose places are
vacant, leave it on a minority. The command and the guarantees say so too.

**Not cured.** The window itself stays. Only standbys that follow while they wait would close it.

**Test.** `test_standbys_leave_room_for_new_solutions_and_the_only_copy_is_named` in `tests/cluster/test_what_a_takeover_keeps.py`.
