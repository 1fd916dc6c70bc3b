# The end of the headroom was called a collapse

Bug `collapse-where-the-headroom-ends`, found by the project's audit, in network 713015038.

**Cause.** The equations bend where the headroom ends, and the curve turned there. Both sides of that turn lay just inside the range, by 0.0002 of a slack of 0.26.

**Fix.** A turn counts as the end of the headroom within the error of its share, and within 0.1% of its slack.

**Wrong guess.** With only a bound of 0.002 on the share, 53 of 6,000 random feeders got a false `shortfall`: when the source is lost, 0.002 of the outage is most of the range.

**Test.** `test_the_end_of_the_headroom_is_no_collapse`.
