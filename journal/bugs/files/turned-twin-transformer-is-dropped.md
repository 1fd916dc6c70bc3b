# One of two transformers is dropped if they are written from opposite ends

`turned-twin-transformer-is-dropped`. It was found by the model that fixed `blank-circuit-loses-its-tie-in-an-upgrade`,
in comparing the names that 0.7.0 and this importer give.

**How it showed.** A RAW file had a transformer from bus 2 to bus 1 and another from 1 to 2, both of circuit 1. The
model had only the second, and nothing was said. 0.7.0 refused such a file, or kept both in revision 34 and RAWX.

**Cause.** PowSyBl takes the two for one record. `_tell_circuits_apart` numbered repeated transformers only if they had
their buses in the same order.

**Fix.** It ignores the order of a two-winding transformer's buses, as it does for a line.

**Cost.** None.

**Test.** `tests/importer/test_edges_of_borders.py`.
