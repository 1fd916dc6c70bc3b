"""Writes an IIDM network of nodes and breakers into a folder, with the named breaker open and closed."""

import sys

from pypowsybl import network

folder, breaker = sys.argv[1:]
for state in ("open", "closed"):
    grid = network.create_four_substations_node_breaker_network()
    grid.update_generators(id=["GTH1", "GTH2"], max_p=[900, 900], voltage_regulator_on=[True, True])
    grid.update_switches(id=breaker, open=state == "open")
    grid.save(f"{folder}/{state}.xiidm")
