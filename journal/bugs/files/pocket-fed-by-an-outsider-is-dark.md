# Load that a non-member feeds was called dark

`pocket-fed-by-an-outsider-is-dark`, found by a model tester of the clients.

**How it showed.** With `--area`, two buses with 50 MW hung on a non-member's bus. Every solution had the alarm
`dark_here`, and lacked the overload between them. The importer said nothing. With the neighbour as a member, the same
file gave live buses and the overload.

**Cause.** A boundary that no member has is solved as a load, here a negative one. Only a running unit keeps an island
energised.

**Test.** `tests/importer/test_pockets_fed_by_outsiders.py`.
