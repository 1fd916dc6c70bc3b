"""Prints a drawn network as pandapower solves it, and its voltages. Runs in the importer's Python."""

import json
import sys

import pandapower

drawn, net = json.loads(sys.argv[1]), pandapower.create_empty_network()
for area, mw in drawn["buses"]:
    pandapower.create_load(net, pandapower.create_bus(net, 115, zone=area), mw, mw / 5)
pandapower.create_ext_grid(net, 0)
for bus, mw, most in drawn["units"]:
    pandapower.create_gen(net, bus, mw, min_p_mw=0, max_p_mw=most, min_q_mvar=-most, max_q_mvar=most)
for one, other, x_pu in drawn["lines"]:
    pandapower.create_impedance(net, one, other, x_pu / 10, x_pu, 100)
pandapower.runpp(net, numba=False, enforce_q_lims=True)
print(json.dumps([pandapower.to_json(net), {f"bus {index}": vm_pu for index, vm_pu in net.res_bus.vm_pu.items()}]))
