"""Writes the tests' files into a folder, each with the flows that its own tool finds. Runs in the importer's Python."""

import io
import json
import sys
import zipfile
from datetime import timedelta
from pathlib import Path

import numpy as np
import pandapower
import pandapower.networks
import pandas as pd
from pypowsybl import loadflow, network

FOLDER = Path(sys.argv[1])
RULES = loadflow.Parameters(
    voltage_init_mode=loadflow.VoltageInitMode.DC_VALUES,
    component_mode=loadflow.ComponentMode.ALL_CONNECTED,
    hvdc_ac_emulation=False,
    provider_parameters={
        "useLoadModel": "true",
        "generatorsWithZeroMwTargetAreNotStarted": "false",
        "newtonRaphsonConvEpsPerEq": "1e-9",
        "slackBusPMaxMismatch": "0.001",
        "plausibleActivePowerLimit": "1e9",
    },
)


def solve(grid):
    assert all(result.status.name == "CONVERGED" for result in loadflow.run_ac(grid, RULES))


def balanced(grid):
    """With no slack left to share, the rules for sharing it do not matter."""
    for _ in range(2):
        solve(grid)
        units = grid.get_generators().dropna(subset="p")
        grid.update_generators(id=units.index, target_p=-units.p)
    return grid


def expect(name, grid):
    """By name, the power into each branch at its first end."""
    solve(grid)
    branches, halves = grid.get_branches(), grid.get_boundary_lines()
    flows = dict(zip(branches.index.str.strip(), branches[["p1", "q1"]].fillna(0).to_numpy().tolist(), strict=True))
    for tie in grid.get_tie_lines().index if name.startswith("cycle") else ():
        del flows[tie]
    own = halves if name.startswith("cycle") else halves[~halves.paired]
    flows |= dict(zip(own.index, own[["p", "q"]].fillna(0).to_numpy().tolist(), strict=True))
    for row in grid.get_3_windings_transformers().itertuples():
        flows |= {f"{row.Index} winding {k}": [getattr(row, f"p{k}"), getattr(row, f"q{k}")] for k in (1, 2, 3)}
    (FOLDER / f"{name}.flows").write_text(json.dumps(flows))


def write(name, grid, form="XIIDM", **parameters):
    path = FOLDER / name
    if form == "CGMES":
        path.write_bytes(grid.save_to_binary_buffer(form, parameters).getvalue())
    else:
        grid.save(path, form)
    expect(name, network.load(path))


def whole_networks():
    ieee = network.create_ieee57()
    ieee.update_lines(id="L3-15-1", connected2=False)
    ieee.update_lines(id="L9-10-1", connected1=False, connected2=False)
    write("open-ends.xiidm", balanced(ieee))
    write("ieee118.raw", balanced(network.create_ieee118()), "PSS/E")
    write("nodes.xiidm", balanced(network.create_four_substations_node_breaker_network()))
    network.load(FOLDER / "nodes.xiidm").save(FOLDER / "nodes.biidm", "BIIDM")
    drooping = network.create_four_substations_node_breaker_network()
    drooping.create_extensions("hvdcAngleDroopActivePowerControl", id="HVDC1", droop=0.1, p0=10.0, enabled=True)
    drooping.save(FOLDER / "droop.xiidm", "XIIDM")
    write("belgium.xiidm", balanced(network.create_micro_grid_be_network()))
    merged = network.create_micro_grid_be_network()
    merged.merge([network.create_micro_grid_nl_network()])
    write("merged.xiidm", balanced(merged))
    for name, version, grid in (
        ("cgmes2.zip", "16", network.create_eurostag_tutorial_example1_network()),
        ("cgmes3.zip", "100", network.create_four_substations_node_breaker_network()),
    ):
        write(name, balanced(grid), "CGMES", **{"iidm.export.cgmes.cim-version": version})


def pandapower_network():
    net = pandapower.networks.example_multivoltage()
    net.trafo["tap_pos"] = 1
    net.line.loc[2, "in_service"] = False
    net.load.loc[2, ["const_z_p_percent", "const_z_q_percent"]] = 40
    net.ext_grid["max_p_mw"] = 1e4
    pandapower.runpp(net, numba=False, calculate_voltage_angles=True, tolerance_mva=1e-9)
    pandapower.to_json(net, FOLDER / "multivoltage.json")
    flows = {}
    for kind, end, suffix in (
        ("line", "from", ""),
        ("trafo", "hv", ""),
        ("impedance", "from", ""),
        ("trafo3w", "hv", " hv"),
    ):
        for index, row in net[f"res_{kind}"].fillna(0).iterrows():
            flows[f"{kind} {index}{suffix}"] = [row[f"p_{end}_mw"], row[f"q_{end}_mvar"]]
    (FOLDER / "multivoltage.json.flows").write_text(json.dumps(flows))


def microgrid_cycles():
    """Each operator's estimate of four cycles: as shipped, more load, a split busbar, and a new line."""
    for cycle in (1, 2, 3, 4):
        grids = {"be": network.create_micro_grid_be_network(), "nl": network.create_micro_grid_nl_network()}
        for grid in grids.values():
            loads = grid.get_loads()
            grid.update_loads(id=loads.index, p0=loads.p0 * (1 + 0.01 * cycle))
        if cycle == 2:
            taps = grids["be"].get_phase_tap_changers()
            grids["be"].update_phase_tap_changers(id=taps.index, tap=taps.tap + 2)
        if cycle == 3:
            grids["nl"].update_switches(id=grids["nl"].get_switches().index[0], open=True)
        if cycle == 4:
            twin = grids["be"].get_lines(all_attributes=True).iloc[0]
            ends = {f"voltage_level{k}_id": twin[f"voltage_level{k}_id"] for k in (1, 2)}
            ends |= {f"bus{k}_id": twin[f"bus_breaker_bus{k}_id"] for k in (1, 2)}
            grids["be"].create_lines(id="New line", r=2, x=50, **ends)
        whole, other = (network.load_from_string("own.xiidm", grid.save_to_string()) for grid in grids.values())
        whole.merge([other])
        expect(f"cycle{cycle}", balanced(whole))
        for name, grid in grids.items():
            units, halves = grid.get_generators().index, grid.get_boundary_lines().index
            grid.update_generators(whole.get_generators().loc[units, ["target_p"]])
            border = whole.get_boundary_lines(all_attributes=True).loc[halves]
            grid.update_boundary_lines(id=halves, p0=-border.boundary_p, q0=-border.boundary_q)
            measured = f'caseDate="{(grid.case_date + timedelta(seconds=30 * cycle)).isoformat()}"'
            text = grid.save_to_string()
            start = text.index("caseDate=")
            (FOLDER / f"{name}{cycle}.xiidm").write_text(text[:start] + measured + text[text.index(" ", start) :])


def cgmes_cycles():
    """A whole export, and then steady states alone: a line disconnected, and back."""
    base = balanced(network.create_eurostag_tutorial_example1_network())
    equipment = base.save_to_binary_buffer("CGMES").getvalue()
    (FOLDER / "feed0.zip").write_bytes(equipment)
    for cycle in (1, 2):
        grid = network.load(FOLDER / "feed0.zip")
        grid.update_lines(id="NHV1_NHV2_1", connected1=cycle != 1, connected2=cycle != 1)
        grid.update_loads(id="LOAD", p0=400.0 + cycle)
        expect(f"feed{cycle}", balanced(grid))
        export = grid.save_to_binary_buffer("CGMES", {"iidm.export.cgmes.profiles": "SSH"})
        with zipfile.ZipFile(io.BytesIO(export.getvalue())) as archive:
            (FOLDER / f"feed{cycle}.xml").write_bytes(archive.read(archive.namelist()[0]))


def bays():
    """Line A has a breaker at each end. Line B has none at the far end, where it feeds a load and a unit's busbar."""
    grid = network.create_empty()
    grid.create_substations(id=["S1", "S2"])
    grid.create_voltage_levels(
        id=["V1", "V2"], substation_id=["S1", "S2"], topology_kind=["NODE_BREAKER"] * 2, nominal_v=np.full(2, 110.0)
    )
    grid.create_busbar_sections(id=["Bar 1", "Bar 2", "Bar 3"], voltage_level_id=["V1", "V2", "V2"], node=[0, 0, 5])
    for name, level, one, other, kind in (
        ("Unit breaker", "V1", 0, 1, "BREAKER"),
        ("A near", "V1", 0, 2, "BREAKER"),
        ("B near", "V1", 0, 3, "BREAKER"),
        ("A far", "V2", 0, 1, "BREAKER"),
        ("Town breaker", "V2", 0, 2, "BREAKER"),
        ("Coupler", "V2", 0, 5, "BREAKER"),
        ("B far", "V2", 5, 3, "DISCONNECTOR"),
        ("Mill isolator", "V2", 5, 4, "DISCONNECTOR"),
    ):
        grid.create_switches(id=name, voltage_level_id=level, node1=one, node2=other, kind=kind, open=False)
    unit = {"min_p": 0, "max_p": 200, "target_p": 50, "target_v": 112, "voltage_regulator_on": True}
    grid.create_generators(id="Unit", voltage_level_id="V1", node=1, **unit)
    grid.create_loads(id=["Town", "Mill"], voltage_level_id=["V2"] * 2, node=[2, 4], p0=[30.0, 20.0], q0=[5.0, 5.0])
    for name, near, far in (("A", 2, 1), ("B", 3, 3)):
        grid.create_lines(id=name, voltage_level1_id="V1", node1=near, voltage_level2_id="V2", node2=far, r=1, x=10)
    end = {"element_id": ["A"] * 3, "side": ["TWO"] * 3, "type": ["CURRENT"] * 3, "name": ["always", "long", "short"]}
    grid.create_loading_limits(**end, value=[200.0, 250.0, 400.0], acceptable_duration=[-1, 900, 60])
    system = {"id": "Relief", "substation_id": "S2", "monitored_element_id": "A", "monitored_element_side": "TWO"}
    tripping = {"id": "Relief", "tripping_key": "1", "tripping_type": "SWITCH_TRIPPING", "current_limit": 240.0}
    tripping |= {"open_action": True, "element_to_operate_id": "Coupler"}
    grid.create_overload_management_systems(
        *(pd.DataFrame([row]).set_index("id") for row in (system | {"enabled": True}, tripping))
    )
    write("bays.xiidm", balanced(grid))


for each in (whole_networks, pandapower_network, microgrid_cycles, cgmes_cycles, bays):
    each()
