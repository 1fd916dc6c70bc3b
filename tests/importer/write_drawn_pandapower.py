"""Writes states of a network of two zones, drawn from a seed. Runs in the importer's Python."""

import random
import sys

import pandapower

dice, net = random.Random(sys.argv[1]), pandapower.create_empty_network()
pandapower.create_buses(net, 4, [380, 380, 380, 220], zone=[1, 1, 2, 2])
pandapower.create_ext_grid(net, 0, 1.02)
pandapower.create_gen(net, 3, 100, max_p_mw=300, min_p_mw=0)
pandapower.create_loads(net, [1, 2], 100, 20)
for ends in ((0, 1), *(dice.sample([dice.choice((0, 1)), 2], 2) for _ in range(5))):
    pandapower.create_line_from_parameters(net, *ends, dice.uniform(50, 200), 0.03, 0.25, 14, 2)
for bus in (2, 0, 1):
    taps = {"tap_side": "hv", "tap_neutral": 0, "tap_min": -3, "tap_max": 3, "tap_step_percent": 1.5}
    pandapower.create_transformer_from_parameters(
        net, bus, 3, 300, 380, 220, 0.3, 14, 100, 1, tap_changer_type="Ratio", **taps
    )
for file in sys.argv[2:]:
    net.load["p_mw"] = [float(dice.randrange(100, 300)) for _ in net.load.index]
    net.line["in_service"] = [row < 2 or dice.random() < 0.7 for row in net.line.index]
    net.trafo["in_service"] = [row < 1 or dice.random() < 0.7 for row in net.trafo.index]
    net.trafo["tap_pos"] = [float(dice.randint(-3, 3)) for _ in net.trafo.index]
    pandapower.runpp(net, numba=False)
    pandapower.to_json(net, file)
