# An estimate forgot what fed a pocket

**How it showed.** In one of about 90 random pockets of three members, with one absent, an outage that split the pocket was `estimated` with the
wrong part surviving.

**Cause.** A stand-in has no flows to add up, so it claimed to be a non-member's tie with a measured voltage. That sign outranks
measured flows, so the present members' ties no longer fed the pocket, and only the part with the stand-in could survive.

**Fix.** The stand-in tells which sign fed the island in the last solution, and that sign feeds it again.

**Test.** `test_an_estimate_keeps_the_flows_that_fed_a_pocket`.
