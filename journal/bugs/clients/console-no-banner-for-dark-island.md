# The console had no banner for a dark island

`console-no-banner-for-dark-island`. A model tester of the clients and files found it.

**How it showed.** 74 MW was dark inside the center, and only a tile said so.

**Cause.** The banners looked at the public list of islands, which has only those with a tie.

**Fix.** Dark load here gets a red banner. Dark buses with no load get none, since most models have some for good.

**Test.** `test_a_dark_island_without_a_tie_has_a_banner`, in Chromium.
