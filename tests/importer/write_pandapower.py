"""Writes small pandapower networks, each with the voltages that pandapower finds. Runs in the importer's Python."""

import copy
import json
import sys
from pathlib import Path

import pandapower
import pandapower.control
import pandas as pd
from pandapower.control.util.auxiliary import create_q_capability_characteristics_object


class OwnController(pandapower.control.basic_controller.Controller):
    pass


def feeder():
    net = pandapower.create_empty_network()
    pandapower.create_buses(net, 5, [380, 380, 110, 20, 380])
    pandapower.create_ext_grid(net, 0, 1.02)
    for ends in ((0, 1), (1, 4)):
        pandapower.create_line_from_parameters(net, *ends, 100, 0.03, 0.25, 14, 2)
    pandapower.create_transformer_from_parameters(net, 1, 2, 300, 380, 110, 0.3, 14, 100, 3)
    pandapower.create_transformer3w_from_parameters(
        net, 4, 2, 3, 380, 110, 20, 99, 99, 50, 9, 9, 9, 0.3, 0.3, 0.3, 0, 0
    )
    pandapower.create_loads(net, [2, 3], [200, 10], [40, 2])
    return net


def with_rarer_equipment():
    net = feeder()
    pandapower.create_dcline(net, 0, 4, -50, 1, 0.5, 1.02, 1.0, min_q_to_mvar=-9, max_q_to_mvar=9)
    net.dcline[["min_q_from_mvar", "max_q_from_mvar"]] = -500.0, 500.0
    pandapower.create_switch(net, 2, beyond := pandapower.create_bus(net, 110), "b", z_ohm=5)
    pandapower.create_load(net, beyond, 30, 10)
    pandapower.create_shunt(net, 2, -5, step=2, max_step=3, step_dependency_table=True, id_characteristic_table=0)
    steps = {"id_characteristic": 0, "step": [1, 2, 3], "q_mvar": [-5.0, -32, -40], "p_mw": 0.0}
    net["shunt_characteristic_table"] = pd.DataFrame(steps)
    curve = {"id_q_capability_characteristic": 0, "reactive_capability_curve": True}
    pandapower.create_gen(net, 3, 30, 1.1, min_q_mvar=-1, max_q_mvar=1, curve_style="straightLineYValues", **curve)
    points = {"id_q_capability_curve": 0, "p_mw": [0.0, 60], "q_min_mvar": [-20.0, -10], "q_max_mvar": [30.0, 10]}
    net["q_capability_curve_table"] = pd.DataFrame(points)
    create_q_capability_characteristics_object(net)
    return net


def with_star_tap(kind, at_star_point, **step):
    net = feeder()
    for column, value in {"side": "mv", "pos": 5, "neutral": 0, "changer_type": kind, **step}.items():
        net.trafo3w[f"tap_{column}"] = value
    net.trafo3w["tap_at_star_point"] = at_star_point
    return net


def write(name, net):
    pandapower.to_json(net, str(Path(sys.argv[1], f"{name}.json")))
    pandapower.runpp(net, numba=False, enforce_q_lims=True)
    voltages = {f"bus {index}": vm_pu for index, vm_pu in net.res_bus.vm_pu.dropna().items()}
    Path(sys.argv[1], f"{name}.voltages").write_text(json.dumps(voltages))


def main():
    nets = {name: feeder() for name in ("idle bus", "limited grid", "options", "numbered zones", "named zones")}
    nets["idle bus"].bus.loc[4, "in_service"] = False
    nets["limited grid"].ext_grid[["min_q_mvar", "max_q_mvar"]] = -1.0, 1.0
    pandapower.create_gen(nets["limited grid"], 2, 10)
    nets["options"].line[["temperature_degree_celsius", "alpha"]] = 80.0, 0.004
    nets["options"].load["const_z_p_percent"] = 100.0
    stored = {"consider_line_temperature": True, "voltage_depend_loads": False, "trafo_model": "pi"}
    pandapower.create_sgen(nets["options"], 2, 10, 40, min_q_mvar=-5, max_q_mvar=5)
    pandapower.set_user_pf_options(nets["options"], trafo_loading="power", enforce_q_lims=True, **stored)
    nets["numbered zones"].bus["zone"] = [2, 2, 10, 10, 7]
    nets["named zones"].bus["zone"] = [None, "West", "East", "East", "West"]
    pandapower.create_motor(with_motor := copy.deepcopy(nets["numbered zones"]), 3, 1, 0.9)
    nets["numbered zones with a motor"] = with_motor
    pandapower.create_dcline(with_link := copy.deepcopy(nets["numbered zones"]), 2, 3, 5, 1, 0.1, 1.0, 1.0)
    nets["numbered zones with a DC line"] = with_link
    studied = nets["prepared for outages"] = feeder()
    studied.line[["max_loading_percent", "max_loading_percent_nminus1"]] = [[50.0, 100.0], [80.0, 60.0]]
    studied.trafo["max_loading_nminus1_percent"] = 120.0
    studied.bus.loc[2, "min_vm_nminus1_pu"] = 0.85
    OwnController(nets.setdefault("own controller", feeder()))
    nets["rarer equipment"], nets["ward"] = with_rarer_equipment(), feeder()
    pandapower.create_xward(nets["ward"], 3, 5, 2, 1, 1, 0.5, 20, 1.01)
    nets["ward"].trafo3w["in_service"] = False
    for name, net in nets.items():
        write(name, net)
    # pandapower's own power flow is right only for the first of each pair.
    for name, net in {
        "star ratio with an angle": with_star_tap("Ratio", True, step_percent=1.5, step_degree=0.0),
        "star ratio": with_star_tap("Ratio", True, step_percent=1.5),
        "terminal shifter": with_star_tap("Ideal", False, step_degree=1.0),
        "star shifter": with_star_tap("Ideal", True, step_degree=1.0),
        "no reactance": with_star_tap("Ratio", False, step_percent=1.5),
    }.items():
        net.line.loc[0, "x_ohm_per_km"] = float("nan") if name == "no reactance" else 0.25
        pandapower.to_json(net, str(Path(sys.argv[1], f"{name}.json")))


main()
