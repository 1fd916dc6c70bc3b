"""Power flow solvers written elsewhere, set to Tieline's physics. `python3 -m bench.peers STUDY` races them."""
