"""A root past a right angle is not published, even if the line is a tie and the model's angles lead to that root."""

from deployment import Deployment
from open_bugs import promised
from small_networks import table

STUBS = 130
MODEL_DEG, RIGHT_DEG = 100, 21.4


def case():
    """Two islands, each with its own reference angle, and an open tie. The idle buses change only the areas' size."""
    buses, branches = [(3, 300, 1, 0), (3, 50, 2, MODEL_DEG)], [(1, 2, 0.02, 0.4, 0)]
    for area in (1, 2):
        for _ in range(STUBS):
            buses.append((1, 0, area, buses[area - 1][-1]))
            branches.append((area, len(buses), 0, 0.05, 1))
    bus_rows = [
        (number, kind, pd, 0, 0, 0, area, 1.03, va, 230, 1, 1.1, 0.9)
        for number, (kind, pd, area, va) in enumerate(buses, 1)
    ]
    units = [(bus, pg, 0, 999, -999, 1.03, 100, 1, pmax, 0) for bus, pg, pmax in ((1, 300, 900), (2, 50, 151))]
    return (
        "mpc.version = '2';\nmpc.baseMVA = 100;\n"
        + table("bus", bus_rows)
        + table("gen", units)
        + table("branch", [(*branch[:4], 0, 0, 0, 0, 0, 0, branch[4], -360, 360) for branch in branches])
    )


def test_a_tie_that_joins_two_islands_has_the_smaller_angle(program, tmp_path):
    (tmp_path / "case.m").write_text(case())
    (tmp_path / "contingencies.csv").write_text("id,kind,element\nbranch-2,branch,2\n")
    (tmp_path / "snapshots").mkdir()
    (tmp_path / "snapshots/1.csv").write_text(
        "table,element,field,value\nbranch,1,status,1\ngen,1,pg,220\ngen,2,pg,150\n"
    )
    with Deployment(program, tmp_path, tmp_path, "--replicas", 1, "--deadline", 300).running() as federation:
        federation.must_publish(1)
        areas = [replica.get("/v1/solutions/1/area") for replica in federation.replicas]
        angles = {bus["bus"]: bus["va_deg"] for area in areas for bus in area["buses"]}
        promised(abs(angles[2] - angles[1] - RIGHT_DEG) < 0.1, angles[2] - angles[1])
