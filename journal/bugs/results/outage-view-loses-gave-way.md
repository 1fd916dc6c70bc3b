# An outage's view lost the buses that gave way

`outage-view-loses-gave-way`. A model tester of the clients and files found it.

**How it showed.** It listed every collapse with an empty `gave_way`, which means that the collapse is elsewhere.

**Cause.** The view's report had only that outage's findings.

**Fix.** Every report starts with them all. The exported `no_solution.csv` also gained `unstudied`.

**Test.** `test_an_outages_view_names_the_buses_that_gave_way_in_every_collapse`. The test of released data demanded the
old empty lists; it now demands those of the release's own base view.
