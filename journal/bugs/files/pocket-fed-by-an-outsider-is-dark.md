# Buses that only a non-member feeds are dark

`pocket-fed-by-an-outsider-is-dark`. It was found by a model tester of the clients and connectors. **It is still open.**

**How it shows.** With `--area`, two buses with 50 MW of load hang on a non-member and have no unit. They are published
as de-energised, with a `dark_here` alarm, and the overload between them is missed.

**Cause.** A boundary without a peer is a load, and only a running unit keeps an island alive.

**What failed.** The importer put a regulating unit of 0 MW at the bus of each such tie. The base case was then right,
and listed the overload. But the tie's outage left the buses lit by that unit, and published no lost load for 50 MW. The
unit also stayed where the neighbour was a member.

**Left to try.** The source belongs behind the tie, at the hidden bus that the center adds, and only in states where
nothing else feeds the buses. Results and outages number their units by the model's rows, so the center cannot add one
yet.

**Test.** `tests/importer/test_pockets_fed_by_outsiders.py`, which is expected to fail.
