"""Networks of a few buses in two areas, written out in a test."""

from deployment import Deployment


def table(name, rows):
    return f"mpc.{name} = [\n" + "".join(" ".join(map(str, row)) + ";\n" for row in rows) + "];\n"


def deploy(program, folder, buses, units, branches, *, outage, stubs=0, stub_mw=0):
    """Buses are (type, PD, QD, BS, area), units (bus, PG, QMAX, QMIN, VG) and branches (from, to, R, X, B).

    The outage is named like `branch-3`. Each area gets `stubs` more buses, with a load of `stub_mw` each.
    """
    buses, branches = list(buses), list(branches)
    for area in (1, 2):
        first = [bus[-1] for bus in buses].index(area) + 1
        for _ in range(stubs):
            buses.append((1, stub_mw, 0, 0, area))
            branches.append((first, len(buses), 0, 0.05, 0))
    bus_rows = [(number, *bus[:3], 0, *bus[3:], 1, 0, 230, 1, 1.1, 0.9) for number, bus in enumerate(buses, 1)]
    (folder / "case.m").write_text(
        "mpc.version = '2';\nmpc.baseMVA = 100;\n"
        + table("bus", bus_rows)
        + table("gen", [(*unit[:2], 0, *unit[2:], 100, 1, 900, 0) for unit in units])
        + table("branch", [(*branch, 0, 0, 0, 0, 0, 1, -360, 360) for branch in branches])
    )
    (folder / "contingencies.csv").write_text(f"id,kind,element\n{outage},{outage.replace('-', ',')}\n")
    return Deployment(program, folder, folder, "--replicas", 1, "--deadline", 300)
