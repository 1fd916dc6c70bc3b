# An absent center's idle units keep the slack

`advisory-keeps-idle-units-sharing`. It was found by a model tester of the borders.

**How it shows.** A unit that starts is estimated at 3.96 MW, where the exact study gives 12.84 MW.

**Cause.** A stand-in's units share as its equivalent says, whether or not the study's terms let idle units share.

**Fix.** If the absent center's units shared only as idle ones, and some center now has another, its stand-in keeps its
schedule and is credited with no headroom.

**Cost.** The reverse change gave a false `shortfall`, and cannot be estimated: an equivalent does not show idle units.
If no center that is present and no stand-in shares the slack any more, the study fails with `no_equivalent`.

**Test.** `tests/importer/test_edges_of_borders.py`.
