"""A pandapower network with every table that is imported, and their optional columns. Runs in the importer's Python."""

import pandapower as pp


def rich_net():
    net = pp.create_empty_network()
    pp.create_buses(net, 6, [380, 380, 110, 20, 380, 110], zone=1, min_vm_pu=0.9, max_vm_pu=1.1)
    ranges = {"min_p_mw": 0, "max_p_mw": 500, "min_q_mvar": -90, "max_q_mvar": 90}
    pp.create_ext_grid(net, 0, 1.02, 5, **ranges)
    pp.create_gen(net, 2, 50, 1.01, sn_mva=90, **ranges)
    pp.create_sgen(net, 3, 5, 1, sn_mva=9)
    pp.create_storage(net, 3, 2, 10, 1)
    pp.create_load(
        net, 2, 200, 40, const_z_p_percent=10, const_i_p_percent=10, const_z_q_percent=5, const_i_q_percent=5
    )
    pp.create_shunt(net, 2, -10, 0.1, vn_kv=115, step=2, max_step=3)
    pp.create_ward(net, 5, 1, 2, 3, 4)
    pp.create_xward(net, 5, 1, 2, 3, 4, 1, 30, 1.01)
    pp.create_line_from_parameters(
        net,
        0,
        1,
        100,
        0.03,
        0.25,
        14,
        2,
        g_us_per_km=0.1,
        max_loading_percent=90,
        temperature_degree_celsius=60,
        alpha=4e-3,
    )
    tap = {"tap_side": "hv", "tap_neutral": 0, "tap_min": -9, "tap_max": 9, "tap_pos": 2, "tap_step_percent": 1}
    tap |= {"tap_step_degree": 10, "tap_changer_type": "Ratio"}
    second = {name.replace("tap", "tap2"): value for name, value in tap.items()}
    pp.create_transformer_from_parameters(
        net, 1, 2, 300, 380, 110, 0.3, 14, 100, 3, 30, max_loading_percent=90, **tap, **second
    )
    pp.create_transformer3w_from_parameters(
        net, 4, 2, 3, 380, 110, 20, 99, 90, 50, 9, 8, 7, 0.3, 0.3, 0.3, 30, 1, max_loading_percent=90, **tap
    )
    pp.create_impedance(net, 2, 5, 0.01, 0.1, 50, gf_pu=0.01, bf_pu=0.02, gt_pu=0.03, bt_pu=0.04)
    reactive = {f"{edge}_q_{end}_mvar": mvar for edge, mvar in (("min", -9), ("max", 9)) for end in ("from", "to")}
    pp.create_dcline(net, 1, 5, 20, 1, 0.5, 1.0, 1.0, **reactive)
    pp.create_switch(net, 1, 4, "b", type="CB", in_ka=1)
    pp.create_switch(net, 0, 0, "l", in_ka=1)
    pp.set_user_pf_options(net, consider_line_temperature=True)
    return net
