"""Writes small pandapower networks, each with the voltages that pandapower finds. Runs in the importer's Python."""

import copy
import json
import sys
from pathlib import Path

import pandapower
import pandapower.control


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
    studied = nets["prepared for outages"] = feeder()
    studied.line[["max_loading_percent", "max_loading_percent_nminus1"]] = [[50.0, 100.0], [80.0, 60.0]]
    studied.trafo["max_loading_nminus1_percent"] = 120.0
    studied.bus.loc[2, "min_vm_nminus1_pu"] = 0.85
    OwnController(nets.setdefault("own controller", feeder()))
    for name, net in nets.items():
        write(name, net)


main()
