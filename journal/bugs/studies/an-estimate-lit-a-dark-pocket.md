# An estimate lit a dark pocket

**How it showed.** In random pockets of three members, an estimate with unchanged readings had a bus at 0.999 pu that
the solution had dark. It had no caution `dark_here`.

**Cause.** A flow from a non-member feeds a pocket if it covers half of the need. An equivalent holds nothing that was
dark, so the absent center's load dropped out of the need.

**Fix.** In an island that was dark and reached into an absent center, flows count as no sign of supply. A stated voltage
still does. Refusing such estimates would have been simpler, but any dead line between two members would then have cost them.

**Test.** `tests/importer/test_pockets_between_members.py`.
