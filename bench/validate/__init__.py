"""Compares running federations with solvers written elsewhere. Run it as `python3 -m bench.validate`."""
