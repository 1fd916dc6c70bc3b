"""A pandapower network. pandapower itself gives the branches' parameters; an element's name is its table and index."""

from __future__ import annotations

import copy
from typing import Any

import numpy as np
import pandapower
import pandas as pd
from pandapower.build_branch import ALPHA_TDPF
from pandapower.converter.pypower import to_ppc
from pandapower.pypower import idx_brch

from tieline.importer.circuits import add_impedances
from tieline.importer.controls import Converted
from tieline.importer.gauges import rate_switches
from tieline.importer.graph import spread
from tieline.importer.injections import UNSTATED_PMAX_MW, add_loads, add_units, choose_reference
from tieline.importer.limits import outage_duration
from tieline.importer.model import BASE_MVA, NONE, OPTIONAL_COLUMNS, Model
from tieline.importer.refusal import BadInput, listed, refuse

NOT_MODELLED = "motor asymmetric_load asymmetric_sgen svc tcsc ssc vsc vsc_stacked vsc_bipolar bus_dc"
BRANCH_ENDS = {
    "line": ("l", "from_bus", "to_bus"),
    "trafo": ("t", "hv_bus", "lv_bus"),
    "impedance": ("", "from_bus", "to_bus"),
}
"""The kind of switch that may stand at an end, and the ends."""
LOADINGS_AFTER_AN_OUTAGE = "max_loading_percent_nminus1", "max_loading_nminus1_percent"
"""pandapower's contingency analysis reads the first, and its check of the results the second."""
READ_OPTIONS = "consider_line_temperature switch_rx_ratio voltage_depend_loads trafo_model"
HARMLESS_OPTIONS = """
    algorithm check_connectivity copy_constraints_to_ppc init init_results init_va_degree init_vm_pu lightsim2grid
    max_iteration numba only_v_results permc_spec recycle tolerance_mva use_umfpack v_debug
"""
ASSUMED_OPTIONS = {
    **dict.fromkeys(("ac", "calculate_voltage_angles", "enforce_q_lims"), True),
    **dict.fromkeys(("distributed_slack", "enforce_p_lims", "neglect_open_switch_branches", "tdpf"), False),
    **{"run_control": False, "mode": "pf", "trafo3w_losses": "hv", "trafo_loading": "current"},
}
"""A file may store options for its power flow. Any other option or value than these is listed."""


def convert(text: str, area: int | None) -> Converted:
    try:
        net = pandapower.from_json_string(text, convert=True, ignore_unknown_objects=True)
    except (UserWarning, ValueError, KeyError, AttributeError, ImportError) as error:
        raise BadInput(f"pandapower cannot read it: {error}") from error
    try:
        return _Conversion(net, area).run()
    except UserWarning as error:  # That is what pandapower raises.
        raise BadInput(f"pandapower refuses it: {error}") from error
    except (LookupError, AttributeError, TypeError) as error:  # pandapower does not check the tables that it reads.
        raise BadInput(f"one of its tables is damaged, or lacks a column: {error}") from error


def _names(kind: str, table: pd.DataFrame) -> Any:
    return np.array([f"{kind} {index}" for index in table.index], dtype=object)


def _labels(table: pd.DataFrame) -> Any:
    return np.array(["" if pd.isna(name) else str(name) for name in table.name], dtype=object)


def _column(table: pd.DataFrame, name: str, default: Any) -> Any:
    values = table[name].to_numpy(float, na_value=np.nan) if name in table else np.full(len(table), np.nan)
    return np.where(np.isnan(values), default, values)


def _areas(buses: pd.DataFrame, links: Any) -> tuple[Any, list[str]]:
    """Zones keep their numbers if all have one from 1 up. A bus without a zone goes with its neighbours."""
    zones = buses.zone.where(buses.zone.notna() & (buses.zone.astype(str) != "")).reset_index(drop=True).dropna()
    numbers, remarks = pd.to_numeric(zones, errors="coerce"), []
    if not ((numbers % 1 == 0) & numbers.between(1, 1e9)).all():
        codes, names = pd.factorize(numbers if numbers.notna().all() else zones.astype(str), sort=True)
        numbers = pd.Series(codes + 1, zones.index)
        pairs = (f"zone {str(name).removesuffix('.0')} is area {area}" for area, name in enumerate(names, 1))
        remarks = listed("zones that were given numbers", pairs)
    return np.nan_to_num(spread(numbers.reindex(range(len(buses))), *links), nan=1).astype(int), remarks


class _Conversion:
    def __init__(self, net: Any, area: int | None) -> None:
        self._net, self._model = net, Model(own_area=area)
        self._options = net.get("user_pf_options") or {}

    def run(self) -> Converted:
        net, model = self._net, self._model
        self._add_buses()
        for kind in NOT_MODELLED.split():
            if kind in net and len(net[kind]):
                self._refuse("equipment that Tieline does not model", kind, net[kind][net[kind].in_service])
        model.remarks += listed("controllers, left out", _names("controller", net.controller))
        known = f"{READ_OPTIONS} {HARMLESS_OPTIONS}".split()
        others = (
            f"{k}={value}" for k, value in self._options.items() if k not in known and value != ASSUMED_OPTIONS.get(k)
        )
        model.remarks += listed("stored options of the power flow, left out", others)
        self._add_loads_and_shunts()
        self._add_units()
        self._add_dc_lines()
        self._add_branches()
        self._add_impedances_of_switches()
        model.detailed = np.zeros(model.count("bus"), bool)
        slack = [*net.ext_grid.bus[net.ext_grid.in_service], *net.gen.bus[net.gen.slack & net.gen.in_service]]
        choose_reference(model, self._rows(slack))
        return Converted(model, states_outputs=False)

    def _rows(self, buses: Any) -> Any:
        rows = self._net.bus.index.get_indexer(buses)
        refuse("buses that are used and not listed", np.asarray(buses)[rows == NONE])
        return rows

    def _refuse(self, what: str, kind: str, rows: pd.DataFrame) -> None:
        ends = [self._rows(rows[end]) for end in ("bus", "from_bus", "to_bus") if end in rows]
        refuse(what, _names(kind, rows[self._model.is_own(*ends)] if ends else rows))
        self._model.unmodelled_buses |= {name for end in ends for name in self._model["bus"].name[end]}

    def _place(self, kind: str) -> tuple[Any, Any, Any]:
        table = self._net[kind]
        return _names(kind, table), _labels(table), self._rows(table.bus)

    def _links(self) -> Any:
        """The rows of the buses that equipment joins, as two arrays."""
        net = self._net
        pairs = [net[kind][ends] for kind, (_, *ends) in BRANCH_ENDS.items()]
        pairs += [net.trafo3w[["hv_bus", end]] for end in ("mv_bus", "lv_bus")]
        pairs.append(net.switch.loc[net.switch.et == "b", ["bus", "element"]])
        return [self._rows(ends) for ends in np.vstack(pairs).T]

    def _add_buses(self) -> None:
        areas, remarks = _areas(self._net.bus, self._links())
        self._model.remarks += remarks
        buses, stored = self._net.bus, self._net.res_bus.reindex(self._net.bus.index)
        self._model.add(
            "bus",
            name=_names("bus", buses),
            label=_labels(buses),
            base_kv=buses.vn_kv.astype(float),
            area=areas,
            vmin_pu=_column(buses, "min_vm_pu", 0),
            vmax_pu=_column(buses, "max_vm_pu", 0),
            vm_pu=_column(stored, "vm_pu", 1),
            va_deg=_column(stored, "va_degree", 0),
            status=buses.in_service.astype(bool),
            busbar=False,
            hidden=False,
            **OPTIONAL_COLUMNS["bus"],
        )
        self._model.unsolved_buses = frozenset(_names("bus", buses)[~(_column(stored, "vm_pu", 0) > 0)])
        for edge in ("min", "max"):
            lasting = _column(buses, f"{edge}_vm_pu", 0)
            what = f"buses whose {edge}_vm_nminus1_pu is left out, so that {edge}_vm_pu holds after an outage"
            differ = _column(buses, f"{edge}_vm_nminus1_pu", lasting) != lasting
            self._model.remarks += listed(what, _names("bus", buses)[differ])
        grids = self._net.ext_grid[self._net.ext_grid.in_service]
        self._model["bus"].loc[self._rows(grids.bus), "va_deg"] = grids.va_degree.to_numpy(float)
        couplers = self._net.switch[self._net.switch.et == "b"]
        far, has_impedance = self._rows(couplers.element), _column(couplers, "z_ohm", 0) > 0
        resisting = couplers[has_impedance]
        far[has_impedance] = self._add_beside(
            self._rows(resisting.bus), _names("behind switch", resisting), hidden=True
        )
        self._add_switches(couplers, far)

    def _add_switches(self, switches: pd.DataFrame, far_buses: Any, near_buses: Any = None) -> None:
        rows = self._model.add(
            "switch",
            name=_names("switch", switches),
            label=_labels(switches),
            from_bus=self._rows(switches.bus) if near_buses is None else near_buses,
            to_bus=far_buses,
            status=switches.closed.astype(bool),
            kind=np.where(switches.type == "CB", "breaker", "disconnector"),
        )
        rate_switches(self._model, rows, 1000 * _column(switches, "in_ka", 0))

    def _add_impedances_of_switches(self) -> None:
        switches, buses = self._net.switch, self._model["bus"]
        switches = switches[(switches.et == "b") & (_column(switches, "z_ohm", 0) > 0)]
        if len(switches):
            near = pd.Index(buses.name).get_indexer(_names("behind switch", switches))
            angle = np.arctan2(1, self._options.get("switch_rx_ratio", 2))
            impedance = (switches.z_ohm * BASE_MVA * np.exp(1j * angle)).to_numpy() / buses.base_kv.to_numpy()[
                near
            ] ** 2
            names = _names("switch", switches) + " impedance"
            add_impedances(self._model, names, near, self._rows(switches.element), impedance, tap=1.0, status=True)

    def _add_beside(self, buses: Any, names: Any, hidden: bool, **changes: Any) -> Any:
        rows = self._model["bus"].iloc[buses].assign(name=names, label="", vmin_pu=0.0, vmax_pu=0.0, hidden=hidden)
        return self._model.add("bus", **rows.assign(**changes))

    def _add_loads_and_shunts(self) -> None:
        net, model = self._net, self._model
        load = net.load
        shares = {
            f"{power}_{part}": _column(load, f"const_{letter}_{power}_percent", 0) / 100
            for power in "pq"
            for part, letter in (("current", "i"), ("impedance", "z"))
            if self._options.get("voltage_depend_loads", True)
        }
        add_loads(
            model, *self._place("load"), load.p_mw * load.scaling, load.q_mvar * load.scaling, load.in_service, **shares
        )
        shunt = net.shunt
        bus_kv = net.bus.vn_kv[shunt.bus].to_numpy()
        powers = self._shunt_powers().mul((bus_kv / _column(shunt, "vn_kv", bus_kv)) ** 2, axis=0)
        self._add_shunts("shunt", powers.p_mw, powers.q_mvar)
        for kind in ("ward", "xward"):
            ward = net[kind]
            add_loads(model, *self._place(kind), ward.ps_mw, ward.qs_mvar, ward.in_service)
            self._add_shunts(kind, ward.pz_mw, ward.qz_mvar)

    def _shunt_powers(self) -> pd.DataFrame:
        """At their present steps and rated voltages."""
        shunts, parts = self._net.shunt, ["p_mw", "q_mvar"]
        powers = shunts[parts].mul(shunts.step, axis=0)
        if len(tabled := shunts[_column(shunts, "step_dependency_table", 0) > 0]):
            steps = self._net.shunt_characteristic_table.set_index(["id_characteristic", "step"])
            found = steps[parts].reindex(pd.MultiIndex.from_frame(tabled[["id_characteristic_table", "step"]]))
            is_lacking = found.q_mvar.isna().to_numpy() & (tabled.step != 0)
            self._refuse("shunts whose table lacks their step", "shunt", tabled[is_lacking])
            powers.loc[tabled.index] = found.fillna(0).to_numpy()
        return powers

    def _add_shunts(self, kind: str, p_mw: Any, q_mvar: Any) -> None:
        names, labels, bus = self._place(kind)
        status = self._net[kind].in_service
        self._model.add("shunt", name=names, label=labels, bus=bus, g_mw=p_mw, b_mvar=0.0 - q_mvar, status=status)

    def _add_units(self) -> None:
        net, model = self._net, self._model
        for kind, sign in (("sgen", 1), ("storage", -1)):
            table = net[kind]
            scale = sign * table.scaling
            mvar = self._static_mvar() if kind == "sgen" else table.q_mvar
            add_units(model, *self._place(kind), table.in_service, table.p_mw * scale, qg_mvar=mvar * scale)
        self._add_curves(self._add_regulating("gen", net.gen.p_mw * net.gen.scaling, 0))
        # An external grid has no schedule. Without a result it starts with its share of the imbalance.
        loads, units = model["load"], model["gen"]
        lack = loads.p_mw[loads.status].sum() - units.pg_mw[units.status].sum()
        solved = _column(
            net.res_ext_grid.reindex(net.ext_grid.index), "p_mw", lack / max(net.ext_grid.in_service.sum(), 1)
        )
        self._add_regulating("ext_grid", solved, -UNSTATED_PMAX_MW)
        if net.ext_grid.in_service.sum() > 1:
            what = "external grids that hold no angle but that of their island's first, and keep their stored power"
            model.remarks += listed(what, _names("ext_grid", net.ext_grid))

    def _add_curves(self, rows: Any) -> None:
        """pandapower reads a curve at the output before its scaling."""
        net = self._net
        units = net.gen.assign(gen=rows)[(_column(net.gen, "reactive_capability_curve", 0) > 0) & ~net.gen.slack]
        if units.empty:
            return
        curves = units.id_q_capability_characteristic
        if len(net.get("q_capability_characteristic", ())):
            curves = curves.map(net.q_capability_characteristic.id_q_capability_curve)
        table = net.get("q_capability_curve_table", pd.DataFrame(columns=["id_q_capability_curve"]))
        self._refuse("units whose capability curve is missing", "gen", units[~curves.isin(table.id_q_capability_curve)])
        points = units[["gen", "scaling"]].assign(id_q_capability_curve=curves).merge(table)
        points = points.assign(p_mw=points.p_mw * points.scaling).drop_duplicates(["gen", "p_mw"])
        self._model.add(
            "curve", gen=points.gen, p_mw=points.p_mw, qmin_mvar=points.q_min_mvar, qmax_mvar=points.q_max_mvar
        )
        self._model["gen"].loc[points.gen.unique(), ["qmin_mvar", "qmax_mvar"]] = np.nan

    def _static_mvar(self) -> Any:
        """pandapower holds a static generator to its limits only if it is asked to."""
        units, is_held = self._net.sgen, self._options.get("enforce_q_lims")
        within = units.q_mvar.clip(_column(units, "min_q_mvar", -np.inf), _column(units, "max_q_mvar", np.inf))
        loose = units[((within != units.q_mvar) & (not is_held)) | (_column(units, "reactive_capability_curve", 0) > 0)]
        self._model.remarks += listed("units that keep their reactive output despite limits", _names("sgen", loose))
        return within if is_held else units.q_mvar

    def _add_regulating(self, kind: str, pg_mw: Any, least_mw: float) -> Any:
        """pandapower's power flow never holds a slack to its reactive limits."""
        table = self._net[kind]
        is_slack = _column(table, "slack", kind == "ext_grid") > 0
        return add_units(
            self._model,
            *self._place(kind),
            table.in_service,
            pg_mw,
            pmin_mw=_column(table, "min_p_mw", least_mw),
            pmax_mw=_column(table, "max_p_mw", UNSTATED_PMAX_MW),
            qmin_mvar=np.where(is_slack, -np.inf, _column(table, "min_q_mvar", -np.inf)),
            qmax_mvar=np.where(is_slack, np.inf, _column(table, "max_q_mvar", np.inf)),
            vg_pu=table.vm_pu,
            regulates=True,
        )

    def _add_dc_lines(self) -> None:
        lines = self._net.dcline

        def by_end(column: str, default: float) -> Any:
            """The sending end comes first."""
            ends = np.column_stack([_column(lines, column.format(end), default) for end in ("from", "to")])
            return np.where((lines.p_mw < 0).to_numpy()[:, None], ends[:, ::-1], ends).ravel()

        sent, lost = lines.p_mw.abs(), lines.loss_percent / 100
        self._model.add(
            "dc_terminal",
            name=_names("dcline", lines).repeat(2),
            label=_labels(lines).repeat(2),
            bus=self._rows(by_end("{}_bus", np.nan).astype(int)),
            from_end=np.tile([True, False], len(lines)),
            p_mw=np.column_stack([0.0 - sent, sent * (1 - lost) - lines.loss_mw]).ravel(),
            status=lines.in_service.repeat(2),
            vm_pu=by_end("vm_{}_pu", np.nan),
            qmin_mvar=by_end("min_q_{}_mvar", -np.inf),
            qmax_mvar=by_end("max_q_{}_mvar", np.inf),
            loss0_mw=lines.loss_mw.repeat(2),
            loss1=lost.repeat(2),
        )

    def _parameters(self) -> dict[str, pd.DataFrame]:
        """By table, in per unit. With all in service and no switch, pandapower gives a row for each element."""
        net = copy.deepcopy(self._net)
        net.sn_mva, net.switch = BASE_MVA, net.switch[:0]
        for kind in ("gen", "ext_grid", "dcline"):
            net[kind] = net[kind][:0]
        for kind in ("bus", "trafo3w", "xward", *BRANCH_ENDS):
            net[kind]["in_service"] = True
        pandapower.create_ext_grid(net, net.bus.index[0])
        if self._options.get("consider_line_temperature"):
            alpha = _column(net.line, "alpha", 0 if "alpha" in net.line else ALPHA_TDPF)
            net.line["r_ohm_per_km"] *= 1 + alpha * (_column(net.line, "temperature_degree_celsius", 20) - 20)
        # At a star point, pandapower loses a tap that states no angle, and an ideal shifter, which may stand anywhere.
        triples = net.trafo3w
        is_ideal = triples.get("tap_changer_type", pd.Series("", triples.index)).isin(["Ideal"])
        triples["tap_at_star_point"] = (_column(triples, "tap_at_star_point", 0) > 0) & ~is_ideal
        triples["tap_step_degree"] = _column(triples, "tap_step_degree", np.where(triples.tap_at_star_point, 0, np.nan))
        circuit = self._options.get("trafo_model", "t")
        case = to_ppc(net, trafo_model=circuit, init="flat", check_connectivity=False, mode="pf")
        columns = {"r_pu": idx_brch.BR_R, "x_pu": idx_brch.BR_X, "b_pu": idx_brch.BR_B, "tap": idx_brch.TAP}
        table = pd.DataFrame(
            {name: case["branch"][:, at].real for name, at in (columns | {"shift_deg": idx_brch.SHIFT}).items()}
        )
        for part in ("g", "g_asym", "b_asym", "r_asym", "x_asym"):
            table[f"{part}_pu"] = case.get(f"branch_{part}", 0.0)
        places = dict.fromkeys(("trafo3w", "xward", *BRANCH_ENDS), (0, 0)) | net._pd2ppc_lookups["branch"]
        return {kind: table[start:end] for kind, (start, end) in places.items()}

    def _behind_switches(self, kind: str, switch_kind: str, end: str) -> Any:
        """The bus at that end of each element, which is a node of its own behind each switch there."""
        table, switches = self._net[kind], self._net.switch[self._net.switch.et == switch_kind]
        buses = self._rows(table[end])
        switches = switches[switches.bus.to_numpy() == table[end].reindex(switches.element).to_numpy()]
        for _, layer in switches.groupby(switches.groupby("element").cumcount()):
            elements = table.index.get_indexer(layer.element)
            nodes = self._add_beside(buses[elements], _names("behind switch", layer), hidden=False)
            self._add_switches(layer, nodes, buses[elements])
            buses[elements] = nodes
        if kind == "line":  # At a bus that is out of service it stays live from its other end.
            is_on = self._model["bus"].status.to_numpy()
            hangs = ~is_on[buses] & (is_on[self._rows(table.from_bus)] | is_on[self._rows(table.to_bus)])
            names = _names(kind, table)[hangs] + " end"
            nodes = self._add_beside(buses[hangs], names, hidden=True, status=True)
            link = {"name": names, "label": "", "status": False, "kind": "link"}
            self._model.add("switch", from_bus=buses[hangs], to_bus=nodes, **link)
            buses[hangs] = nodes
        return buses

    def _add(self, kind: str, parameters: pd.DataFrame, ends: list[Any], suffix: str = "", whole: Any = NONE) -> Any:
        table, names = self._net[kind], _names(kind, self._net[kind]) + suffix
        unequal = (parameters.r_asym_pu != 0) | (parameters.x_asym_pu != 0)
        refuse("impedances that differ by direction", names[unequal & self._model.is_own(*ends)])
        is_senseless = ~np.isfinite(parameters.to_numpy(float)).all(axis=1)
        refuse("branches with a missing or senseless parameter", names[is_senseless & self._model.is_own(*ends)])
        return self._model.add(
            "branch",
            name=names,
            label=_labels(table),
            from_bus=ends[0],
            to_bus=ends[1],
            status=table.in_service,
            transformer=whole,
            **parameters.drop(columns=["r_asym_pu", "x_asym_pu"]),
        )

    def _add_limits(self, kind: str, branches: Any, end: str, kiloamperes: Any) -> None:
        table = self._net[kind]
        lasting = _column(table, "max_loading_percent", 100)
        after = np.fmin(*(_column(table, name, np.nan) for name in LOADINGS_AFTER_AN_OUTAGE))
        for percent, duration_s in (
            (lasting, np.full(len(table), np.inf)),
            (np.where(after != lasting, after, np.nan), outage_duration(after, lasting)),
        ):
            value = 10 * np.asarray(kiloamperes, float) * percent
            rated = np.isfinite(value) & (value > 0)
            self._model.add(
                "limit", branch=branches[rated], end=end, unit="A", value=value[rated], duration_s=duration_s[rated]
            )

    def _add_branches(self) -> None:
        net, parameters = self._net, self._parameters()
        rows = {
            kind: self._add(kind, parameters[kind], [self._behind_switches(kind, switch, end) for end in ends])
            for kind, (switch, *ends) in BRANCH_ENDS.items()
        }
        for end, side in (("from", "hv"), ("to", "lv")):
            self._add_limits("line", rows["line"], end, net.line.max_i_ka * net.line.df * net.line.parallel)
            mva = net.trafo.sn_mva * net.trafo.df * net.trafo.parallel
            self._add_limits("trafo", rows["trafo"], end, mva / net.trafo[f"vn_{side}_kv"] / np.sqrt(3))

        triples, names = net.trafo3w, _names("trafo3w", net.trafo3w)
        whole = self._model.add("transformer", name=names, label=_labels(triples))
        star = self._add_beside(self._rows(triples.hv_bus), names + " star", hidden=True, status=True)
        for index, side in enumerate(("hv", "mv", "lv")):
            ends = [self._behind_switches("trafo3w", "t3", f"{side}_bus"), star]
            own = parameters["trafo3w"][index * len(triples) : (index + 1) * len(triples)]
            windings = self._add("trafo3w", own, ends if side == "hv" else ends[::-1], f" {side}", whole)
            rated = triples[f"sn_{side}_mva"] / triples[f"vn_{side}_kv"] / np.sqrt(3)
            self._add_limits("trafo3w", windings, "from" if side == "hv" else "to", rated)

        names, labels, near = self._place("xward")
        source = self._add_beside(near, names + " source", hidden=True)
        self._add("xward", parameters["xward"], [near, source])
        # It has no prime mover, and so, like a converter, keeps no island alive.
        holds = {"regulates": True, "vg_pu": net.xward.vm_pu, "converter": True}
        add_units(self._model, names + " source", labels, source, net.xward.in_service, **holds)
