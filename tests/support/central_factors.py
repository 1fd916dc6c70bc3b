"""Factors by central differences of a whole network's power flow. It shares no code with the product.

The centers' answers tell it only where to start, and which plants and units are at their limits.
"""

import re

import numpy as np

from harness.case import ISOLATED, PQ, REFERENCE

STEPS = {"pg": 0.01, "pd": 0.01, "bs": 0.01, "tie": 0.01, "vg": 1e-6, "tap": 1e-6, "shift": 1e-4}


def dc_terminals(text):
    """Of a case's file: the setpoint, QMIN and QMAX, by line and bus."""
    table = re.search(r"mpc\.dc_terminal = \[(.*?)\]", re.sub("%.*", "", text), re.S)
    rows = [list(map(float, row.split())) for row in table[1].split(";") if row.strip()] if table else []
    return {(row[0], row[1]): row[7:10] for row in rows}


class CentralFlow:
    """Of the island of bus `root`. `case` has the outage in it. A tie has nodes at its midpoint and open end."""

    def __init__(self, case, terminals, areas, root, is_slack_shared):
        self.case, self.base = case, case.base_mva
        self.node = {int(number): place for place, number in enumerate(case.bus["number"])}
        voltage = np.zeros(len(self.node), complex)
        self.center = {self.node[bus["bus"]]: area["center"] for area in areas for bus in area["buses"]}
        for bus in (bus for area in areas for bus in area["buses"]):
            voltage[self.node[bus["bus"]]] = (bus["vm_pu"] or 0) * np.exp(1j * np.radians(bus["va_deg"] or 0))
        self.sections, self.midpoint = [], {}
        voltage = self._cut(voltage)
        self.live = self._island(self.node[root], len(voltage))
        self.start, self.pivot = np.where(self.live, voltage, 1), self.node[root]
        self.power, self.weight = np.zeros(len(voltage), complex), np.zeros(len(voltage))
        self.power[: len(self.node)] = -(case.bus["pd"] + 1j * case.bus["qd"]) / self.base
        self.setpoint, self.leader, self.has_kink = {}, {}, False
        self._place_units(terminals, areas, is_slack_shared)

    def _cut(self, voltage):
        branch, voltage = self.case.branch, list(voltage)

        def new_node(start):
            voltage.append(start)
            return len(voltage) - 1

        for row in [*np.flatnonzero(branch["status"] > 0), *self.case.closed_ends]:
            start, end = self.node[branch["from"][row]], self.node[branch["to"][row]]
            z, half = complex(branch["r"][row], branch["x"][row]), 0.5j * branch["b"][row]
            z, ratio = z if abs(z) >= 1e-9 * self.base else 1e-9j * self.base, self._ratio(row, {})
            if ISOLATED in self.case.bus["type"][[start, end]]:
                continue
            is_tie = self.center[start] != self.center[end]
            if self.case.closed_ends.get(row) == "from":
                end = new_node(voltage[start] / ratio)
            elif row in self.case.closed_ends:
                start = new_node(voltage[end] * ratio)
            if voltage[start] and voltage[end] and is_tie:
                middle = self.midpoint[row + 1] = new_node((voltage[start] / ratio + voltage[end]) / 2)
                self.sections += [(row, start, middle, z / 2, half, 0, True), (row, middle, end, z / 2, 0, half, False)]
            elif voltage[start] and voltage[end]:
                self.sections.append((row, start, end, z, half, half, True))
        return np.array(voltage)

    def _island(self, root, size):
        live = np.arange(size) == root
        for _ in range(size):
            for _, start, end, *_ in self.sections:
                live[start] = live[end] = live[start] or live[end]
        return live

    def _place_units(self, terminals, areas, is_slack_shared):
        gen, plants, movers = self.case.gen, {}, []
        for unit in sorted((unit for area in areas for unit in area["generators"]), key=lambda each: each["element"]):
            row = unit["element"] - 1
            if gen["status"][row] > 0 and self.live[node := self.node[gen["bus"][row]]]:
                self.power[node] += complex(unit["p_mw"], unit["q_mvar"]) / self.base
                kind = self.case.bus["type"][node]
                if kind != PQ:
                    self.leader.setdefault(node, row + 1)
                    plants.setdefault(node, []).append((gen["vg"][row], gen["qmin"][row], gen["qmax"][row]))
                is_free = gen["pmin"][row] + 1e-6 < unit["p_mw"] < gen["pmax"][row] - 1e-6
                if abs(unit["p_mw"] - gen["pg"][row]) > 1e-6 and (is_free or not is_slack_shared):
                    movers.append((node, min(gen["pmax"][row], 10_000) if is_slack_shared else 1))
                elif is_slack_shared and is_free and (gen["pg"][row] > 0 or kind == REFERENCE):
                    self.has_kink = True
        for terminal in (each for area in areas for each in area["dc_terminals"] if each["running"]):
            self.power[node := self.node[terminal["bus"]]] += complex(terminal["p_mw"], terminal["q_mvar"]) / self.base
            if (control := terminals[terminal["line"], terminal["bus"]])[0] > 0:
                plants.setdefault(node, []).append(control)
        for node, weight in movers:
            self.weight[node] += weight / sum(each for _, each in movers)
        for node, members in plants.items():
            made = self.power[node].imag * self.base + self.case.bus["qd"][node]
            room = min(made - sum(each[1] for each in members), sum(each[2] for each in members) - made)
            is_at_setpoint = abs(abs(self.start[node]) - members[0][0]) < 2e-6
            self.has_kink |= is_at_setpoint and room < 1e-5 * self.base
            if is_at_setpoint and self.live[node]:
                self.setpoint[node] = members[0][0]
        self.has_kink |= not movers

    def _ratio(self, row, moved):
        tap = (self.case.branch["tap"][row] or 1) + moved.get(("tap", row + 1), 0)
        return tap * np.exp(1j * np.radians(self.case.branch["shift"][row] + moved.get(("shift", row + 1), 0)))

    def _stamps(self, moved):
        for row, start, end, z, near, far, is_first in self.sections:
            ratio = self._ratio(row, moved) if is_first else 1
            stamp = [[(1 / z + near) / abs(ratio) ** 2, -1 / z / np.conj(ratio)], [-1 / z / ratio, 1 / z + far]]
            yield row + 1, [start, end], np.array(stamp)

    def solve(self, moved):
        """By field and element, in pu and degrees. Gives the voltages."""
        bus, size, power, setpoint = self.case.bus, len(self.start), self.power.copy(), dict(self.setpoint)
        y = np.diag(np.pad((bus["gs"] + 1j * bus["bs"]) / self.base, (0, size - len(self.node))))
        for (field, element), by in moved.items():
            node = self.node[self.case.gen["bus"][element - 1]] if field in ("pg", "vg") else self.node.get(element)
            if field in ("pg", "pd") or (field == "tie" and element in self.midpoint):
                power[self.midpoint[element] if field == "tie" else node] += -by if field == "pd" else by
            elif field == "bs":
                y[node, node] += 1j * by
            elif field == "vg" and node in setpoint and self.leader.get(node) == element:
                setpoint[node] += by
        for _, nodes, stamp in self._stamps(moved):
            np.add.at(y, np.ix_(nodes, nodes), stamp)
        vm, va, slack = np.abs(self.start), np.angle(self.start), 0.0
        vm[list(setpoint)] = list(setpoint.values())
        turns, floats = self.live & (np.arange(size) != self.pivot), self.live & ~np.isin(range(size), list(setpoint))
        for _ in range(5):
            v = vm * np.exp(1j * va)
            own, mutual = np.diag(v * np.conj(y @ v)), v[:, None] * np.conj(y * v)
            miss = np.diag(own) - power - slack * self.weight
            by = np.hstack([(1j * (own - mutual))[:, turns], ((own + mutual) / vm)[:, floats], -self.weight[:, None]])
            rows = np.vstack([by.real[self.live], by.imag[floats]])
            step = np.linalg.solve(rows, np.concatenate([miss.real[self.live], miss.imag[floats]]))
            va[turns] -= step[: turns.sum()]
            vm[floats] -= step[turns.sum() : -1]
            slack -= step[-1]
        return vm * np.exp(1j * va)

    def value(self, kind, element, center, moved):
        """A flow is that at the busier of the ends in `center`."""
        voltage = self.solve(moved)
        if kind == "voltage":
            return abs(voltage[self.node[element]])
        return self.base * max(
            abs(voltage[node] * np.conj(current))
            for number, nodes, stamp in self._stamps(moved)
            if number == element
            for node, current in zip(nodes, stamp @ voltage[nodes], strict=True)
            if self.center.get(node) == center
        )

    def factor(self, relieved, field, element):
        """In the field's own unit. None where the value has a corner, as a flow has when both its ends are equal."""
        step, unit = STEPS[field], 1 if field in ("vg", "tap", "shift") else self.base
        lower, middle, upper = (self.value(*relieved, {(field, element): by / unit}) for by in (-step, 0, step))
        is_smooth = abs(upper - 2 * middle + lower) <= 2e-3 * abs(upper - lower) + 1e-9 * middle
        return (upper - lower) / (2 * step) if is_smooth else None
