# Embedded generation cancels lost load

`lost-load-cancelled-by-embedded-generation`. A model tester of the solver's answers and the clients found it.

**How it showed.** An outage darkened 50 MW of load and a wind farm written as a load of -60 MW. `lost_load_mw` was -10,
`show` ranked it last, and the console did not count it.

**Cause.** PD is summed with its sign.

**Fix.** The figure stays: it is the sum of PD that programs check it against, and a negative PD need not be generation.
The API's page now says so. `show` and the console's tiles go by its size, and treat any figure but 0 as a loss.

**Test.** `test_a_dark_island_without_a_tie_has_a_banner`, with a negative load.
