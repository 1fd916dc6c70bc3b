# Buses that only a non-member feeds are dark

`pocket-fed-by-an-outsider-is-dark`. It was found by a model tester of the clients and connectors.

**How it shows.** With `--area`, two buses with 50 MW of load hang on a non-member and have no unit. They are published
as de-energised, with a `dark_here` alarm, and the overload between them is missed.

**Cause.** A boundary without a peer is a load, and only a running unit keeps an island alive.

**What failed.** The importer put a regulating unit of 0 MW at the bus of each such tie. The base case was then right,
and listed the overload. But the tie's outage left the buses lit by that unit, and published no lost load for 50 MW. The
unit also stayed where the neighbour was a member.

**Options.**

| | For | Against |
|---|---|---|
| The importer writes a unit for each such tie | Its setpoint is an ordinary reading | Every model gets units that its owner does not have, in results and lists. Boundaries of CGMES, UCTE and written models get none |
| The center adds an idle unit behind every unpaired tie | Rows never move | Each far bus joins the trunk of the fast path, in centers that have no pocket too |
| The center adds one only where a pocket needs it | Other states keep their equations | A pocket that comes or goes is a new topology, as a switch is |

The first two were only reasoned.

**Fix.** The third. The topology lists the ties, and the topology step turns the load at each far bus into a
unit without limits, after the model's own. Results leave those rows out. Its bus is a reference of the last rank. Its
power is neither load for the choice of the main part, nor ever lost, and it does not count as a unit that shares the
slack when the centers ask whether any has one. Solutions of 0.8.0 are read without it. The search costs a center that
has unpaired ties one more pass over its nodes in each snapshot, which was not timed.

**Which ties feed.** A far end may be a mere stub, which must not light a part that the center has cut off. The flow alone
cannot tell: a file without a solution has none, and a solar pocket exports. So the importer states a new column and
reading, `vm_pu`, where the far end has running units or delivers power. It also gives each export's own voltage, which
the model's stored one does not. Boundaries without it go by their flow.

All such ties of a pocket feed it. With only the largest, its outage would darken a pocket that a second tie carries.

**Wrong guess.** The unit's power was first counted like any other's, so the outage of one of two exporting ties
published 35 MW of lost load, though no customer lost any.

This first cure bred others. [The rule that replaced it](pockets-are-islands.md) also covers pockets of several members.

**Test.** `tests/importer/test_pockets_fed_by_outsiders.py`, and `Boundaries` in `tests/solver/named_model_test.cpp`.
