"""Writes two CGMES networks of buses and branches into a folder. It runs under the importer's Python."""

import sys
from pathlib import Path

from pypowsybl import network


def write(name, grid):
    export = grid.save_to_binary_buffer("CGMES", {"iidm.export.cgmes.cim-version": "16"})
    Path(sys.argv[1], name).write_bytes(export.getvalue())


def feeders():
    """The load Town is on the eastern of two buses, each with its own line."""
    grid = network.create_empty()
    grid.create_substations(id=["S1", "S2"])
    grid.create_voltage_levels(
        id=["V1", "V2"], substation_id=["S1", "S2"], topology_kind=["BUS_BREAKER"] * 2, nominal_v=[400.0] * 2
    )
    grid.create_buses(id=["Hill", "E", "W"], voltage_level_id=["V1", "V2", "V2"])
    unit = {"min_p": 0, "max_p": 900, "target_p": 300, "target_v": 400, "voltage_regulator_on": True}
    grid.create_generators(id="Unit", voltage_level_id="V1", bus_id="Hill", **unit)
    grid.create_loads(id="Town", voltage_level_id="V2", bus_id="E", p0=300, q0=0)
    for name in ("East", "West"):
        ends = {"voltage_level1_id": "V1", "bus1_id": "Hill", "voltage_level2_id": "V2", "bus2_id": name[0]}
        grid.create_lines(id=name, r=0, x=30, g1=0, b1=0, g2=0, b2=0, **ends)
    return grid


write("feeders.zip", feeders())
write("tapped.zip", network.create_eurostag_tutorial_example1_network())
