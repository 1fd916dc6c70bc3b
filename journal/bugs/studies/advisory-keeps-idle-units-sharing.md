# An absent center's idle units keep the slack

`advisory-keeps-idle-units-sharing`. It was found by a model tester of the borders. **It is still open.**

**How it shows.** A unit that starts is estimated at 3.96 MW, where the exact study gives 12.84 MW.

**Cause.** A stand-in's units share as its equivalent says, whether or not the study's terms let idle units share.

**Test.** `tests/importer/test_edges_of_borders.py`, which is expected to fail.
