# An advisory study withheld every loss of the reference unit

`advisory-withholds-the-loss-of-the-reference-unit`, found by the model that worked on the views.

**How it showed.** Under `--slack reference`, 1.3% of the solved outages of random networks became `undetermined`.

**Cause.** The heir is the largest unit, and the absent center's was unknown, though it had told the outage's owner in
the last solution.

**Fix.** The owner stores those bounds with its own findings, and uses them for the stand-in. Letting an absent heir
take the slack too gave 0.1%, but invented its tie flows and two collapses, so that needs a single tie.

**Cost and limits.** On 250 fresh networks, 0.88% are `undetermined`, and 0.04% with a shared slack.

**Test.** `tests/study/test_estimates_of_random_networks.py`.
