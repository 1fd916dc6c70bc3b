# One cut link between two other centers failed every study

Bug `one-cut-link-fails-every-study`, found by a model tester of the record of clients' requests.

**How it showed.** Studies ended `interrupted`, advisory ones too, while snapshots published.

**Cause.** The conductor reached both ends of the cut, and chose them as delegates in all ten attempts.

**Fix.** After a lost attempt all delegates move on by one, twice, and are then drawn at random. Moving together suits
centers that share sites, and drawing suits all other cuts.

**Cost.** A study that begins again is counted against the rate limit of more than one replica.

**Test.** `Study.GoesRoundAnyOneCutBetweenTwoOtherCenters`.
