# A small owner runs out of exchanges in a large island

A model that traced the slowest snapshots of 0.9.0 found it.

**How it showed.** In the strained study 990305, one center's outages took up to 450 exchanges, and ten were `undetermined`. The large centers' outages took a dozen.

**Cause.** An island counted as large only with over 100 ties, or with a large owner. This one has 95 ties, so its small center took two neighbours of 25,000 buses for a small network.
At the first link that failed it went from limit to limit through their thousands of plants, at two exchanges each, until its budget ended.

**Fix.** An island with many plants is large. An owner that cannot see them leaves lockstep once the other areas have cut a dozen steps short.
[The decision](../../decisions/hard-outages/a-nose-in-another-area.md) has the figures, and what failed.

**Cost.** None was seen. Such an owner's collapses now get the searches of a large island, as its neighbours' do.

**Tests.** `ASmallOwnerWithManyPlants` and `AnOwnerWithFewPlants`, in `tests/solver/long_chains_test.cpp`.
