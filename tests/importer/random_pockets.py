"""Drawn islands that non-members feed, cut among two to four members."""

import random
from contextlib import contextmanager
from itertools import count

from founding import federated
from studying import HEADER

from harness.replica import at_once

COLUMNS = {
    "bus": "name,base_kv,reference",
    "branch": "name,from_bus,to_bus,r_pu,x_pu",
    "tie": "name,bus,base_kv,boundary,r_pu,x_pu,p_mw,q_mvar,vm_pu",
    "gen": "name,bus,pg_mw,pmax_mw,qmin_mvar,qmax_mvar,regulates",
    "load": "name,bus,p_mw,q_mvar",
}


class Member:
    """It starts with an island of its own, with a unit and a load."""

    def __init__(self, name):
        self.name = name
        self.rows = {table: [] for table in COLUMNS}
        self.outages = {}
        self.add("bus", f"{name}-hill", 400, 1)
        self.add("gen", f"{name}-main", f"{name}-hill", 300, 900, "", "", 1)
        self.add("load", f"{name}-town", f"{name}-hill", 300, 0)

    def add(self, table, *cells):
        self.rows[table].append(cells)

    def write(self, folder):
        folder.mkdir(parents=True)
        lines = ["tieline model,1", "base_mva,100"]
        for table, rows in self.rows.items():
            lines += [f"[{table}]", COLUMNS[table], *(",".join(map(str, row)) for row in rows)]
        (folder / "model.csv").write_text("\n".join([*lines, "[end]", ""]))
        listed = "".join(f"{name},branch,{line}\n" for name, lines in self.outages.items() for line in lines)
        (folder / "contingencies.csv").write_text(f"id,kind,element\n{listed}end,,\n")

    def readings(self):
        rows = [f"gen,{unit[0]},pg,{unit[2]}\n" for unit in self.rows["gen"]]
        rows += [f"load,{name},p,{mw}\nload,{name},q,{mvar}\n" for name, _, mw, mvar in self.rows["load"]]
        return f"{HEADER}{''.join(rows)}end,,,\n".encode()


def add_equipment(draw, member, bus):
    if draw.random() < 0.7:
        mw = draw.randint(5, 60)
        member.add("load", f"{bus}-load", bus, mw, round(mw * draw.uniform(0, 0.3), 1))
    solar, condenser, mill = (draw.randint(5, 90), 0, 0, 0, 0), (0, 0, -20, 20, 1), (20, 100, 0, 0, 0)
    if unit := draw.choices([None, solar, condenser, mill], [12, 4, 2, 1])[0]:
        member.add("gen", f"{bus}-unit", bus, *unit)


def drawn_members(seed):
    draw, numbers = random.Random(seed), count(1)
    members = [Member(name) for name in ("west", "east", "north", "south")[: draw.choice([2, 3, 3, 3, 4])]]
    owners = members + draw.choices(members, k=draw.randint(0, 4))
    draw.shuffle(owners)
    for place, owner in enumerate(owners):
        owner.add("bus", f"B{place}", 400, "")
        add_equipment(draw, owner, f"B{place}")
    tree = [(draw.randrange(place), place) for place in range(1, len(owners))]
    for ends in tree + [draw.sample(range(len(owners)), 2) for _ in range(draw.randint(0, 3))]:
        name, x_pu = f"L{next(numbers)}", round(draw.uniform(0.02, 0.1), 3)
        first, second = (owners[end] for end in ends)
        if first is second:
            first.add("branch", name, *(f"B{end}" for end in ends), x_pu / 10, x_pu)
        else:
            for end in ends:
                owners[end].add("tie", name, f"B{end}", 400, name, x_pu / 20, x_pu / 2, 0, 0, 0)
        first.outages[name] = [name]
    states_voltages = draw.random() < 0.5
    for place in draw.choices(range(len(owners)), k=draw.randint(1, 4)):
        name, mw = f"X{next(numbers)}", draw.choice([-1, -1, -1, 1]) * draw.randint(5, 90)
        vm_pu = round(draw.uniform(0.98, 1.05), 3) if states_voltages and draw.random() < 0.7 else 0
        owners[place].add("tie", name, f"B{place}", 400, name, 0.003, 0.03, mw, round(mw / 6), vm_pu)
        owners[place].outages[name] = [name]
    for member in members:
        if len(member.outages) > 1:
            member.outages[f"{member.name}-both"] = draw.sample(sorted(member.outages), 2)
    return members


@contextmanager
def published_pocket(program, folder, seed):
    """By name, each member's replica, or none if the snapshot is refused."""
    members = {member.name: member for member in drawn_members(seed)}
    for name, member in members.items():
        member.write(folder / name / "model")
    with federated(program, folder, members, "--slack", ("shared", "reference")[seed % 2]) as centers:
        ends = at_once(members, lambda name: centers[name].publish(1, {name: members[name].readings()}))
        yield {name: center.replicas[0] for name, center in centers.items() if ends[0].solution}
