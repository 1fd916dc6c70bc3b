# Listing a load changes what others lose

A model tester of the models found `listing-a-load-changes-what-others-lose`. With loads of 100 and -90 MW at one bus,
listing the second changed which part survived a line's outage.

**Cause.** Loads were summed by bus before their signs were read, and a listed load has a bus of its own.

**Fix.** The topology step also sums the negative loads, so the main part and the losses count each load by its own
sign.

**Test.** `tests/solver/test_longer_outage_lists.py`.
