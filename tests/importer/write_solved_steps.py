"""Writes IIDM whose power flow has moved a tap, and prints the position that it reached."""

import sys

import pandas as pd
import pypowsybl

grid = pypowsybl.network.create_empty()
grid.create_substations(id="Site")
for name, kv in (("Hill", 400), ("Vale", 110)):
    grid.create_voltage_levels(id=f"{name} kV", substation_id="Site", topology_kind="BUS_BREAKER", nominal_v=kv)
    grid.create_buses(id=name, voltage_level_id=f"{name} kV")
unit = {"min_p": 0, "max_p": 900, "target_p": 100, "target_v": 400, "voltage_regulator_on": True}
grid.create_generators(id="Unit", voltage_level_id="Hill kV", bus_id="Hill", **unit)
grid.create_loads(id="Town", voltage_level_id="Vale kV", bus_id="Vale", p0=100, q0=60)
ends = {"voltage_level1_id": "Hill kV", "bus1_id": "Hill", "voltage_level2_id": "Vale kV", "bus2_id": "Vale"}
grid.create_2_windings_transformers(id="Bank", rated_u1=400, rated_u2=110, r=0.2, x=15, **ends)
tap = {"tap": 10, "low_tap": 0, "oltc": True, "regulating": True, "target_v": 110.0, "target_deadband": 2.0}
steps = [{"rho": 0.875 + step / 80, "r": 0.0, "x": 0.0, "g": 0.0, "b": 0.0} for step in range(21)]
tables = (
    pd.DataFrame(rows, pd.Index(["Bank"] * len(rows), name="id")) for rows in ([tap | {"regulated_side": "TWO"}], steps)
)
grid.create_ratio_tap_changers(*tables)
pypowsybl.loadflow.run_ac(grid, pypowsybl.loadflow.Parameters(transformer_voltage_control_on=True))
grid.save(sys.argv[1], "XIIDM")
print(int(grid.get_ratio_tap_changers().solved_tap_position.iloc[0]))
