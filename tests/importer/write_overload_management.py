"""Writes IIDM of two countries, in which one system of the second watches the given end of a line."""

import sys

import pandas as pd
import pypowsybl

file, watched, side = sys.argv[1:]
grid = pypowsybl.network.create_empty()
for name, country in (("Peak", "BE"), ("Hill", "BE"), ("Dune", "NL"), ("Yard", "NL")):
    grid.create_substations(id=f"{name} site", country=country)
    grid.create_voltage_levels(
        id=f"{name} kV", substation_id=f"{name} site", topology_kind="BUS_BREAKER", nominal_v=400
    )
    grid.create_buses(id=name, voltage_level_id=f"{name} kV")
for name, one, other in (("Inner", "Peak", "Hill"), ("Tie", "Hill", "Dune"), ("Spur", "Dune", "Yard")):
    ends = {"voltage_level1_id": f"{one} kV", "bus1_id": one, "voltage_level2_id": f"{other} kV", "bus2_id": other}
    grid.create_lines(id=name, r=1, x=10, **ends)
unit = {"min_p": 0, "max_p": 900, "target_p": 300, "target_v": 400, "voltage_regulator_on": True}
grid.create_generators(id="Unit", voltage_level_id="Peak kV", bus_id="Peak", **unit)
grid.create_loads(id="Mill", voltage_level_id="Yard kV", bus_id="Yard", p0=300, q0=30)
system = {
    "substation_id": "Dune site",
    "enabled": True,
    "monitored_element_id": watched,
    "monitored_element_side": side,
}
tripping = {"tripping_key": "1", "tripping_type": "BRANCH_TRIPPING", "current_limit": 600.0, "open_action": True}
tripping |= {"element_to_operate_id": "Spur", "side_to_operate": "ONE"}
grid.create_overload_management_systems(
    *(pd.DataFrame([row], pd.Index(["Relief"], name="id")) for row in (system, tripping))
)
pypowsybl.loadflow.run_ac(grid)
grid.save(file, "XIIDM")
