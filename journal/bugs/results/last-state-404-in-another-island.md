# A collapse's last state was 404 in another island

`last-state-404-in-another-island`. Model testers of the record, of the solver and of the clients each found it.

**How it showed.** After a split, the centers outside the collapsing island answered 404 for a key in their own list.

**Cause.** They had saved no state, and the share was kept only in the states.

**Fix.** The outage's public result has the share. A center without a state gives its base case.

**Test.** `test_a_center_in_another_island_has_the_last_state_of_a_collapse`.
