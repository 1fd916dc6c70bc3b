# A turned transformer lost its tap changer

`turned-transformer-loses-its-tap-changer`. A model that tested 0.9.0 found it.

**How it showed.** A bus was at 0.954 pu for 0.980, since the tie followed the neighbour's stale ratio.

**Cause.** Of two orders of a transformer's buses, `federate` took the one that sorted first. The other center's half has no ratio.

**Fix.** A card marks the half that has a tap changer, and that order prevails, also over the present charter's.

**Weighed, and not built.** Each center could state its own winding's ratio. But if one neighbour changed to that before the other, the
ratio would count twice or not at all, without a sign. So a ratio that moves without a tap changer in the file still comes from the first
end's file.

**Test.** `tests/importer/test_random_borders.py`.
