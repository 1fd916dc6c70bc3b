"""A part of the center that gets all its power from an area that is no member."""

import cmath
import math
from contextlib import contextmanager

import pytest
from assessing import studied_with, study_of
from founding import OwnCenter, founded, submitted
from raw_records import network, raw
from solving import solved
from studying import HEADER


def test_an_outsider_with_only_a_solar_plant_feeds_no_cut_off_feeder(program, tmp_path):
    export = raw(
        network(
            bus=[
                "ibus=1 baskv=230 ide=3 area=1",
                "ibus=2 baskv=230 area=1 vm=0.99999 va=-0.2578",
                "ibus=3 baskv=230 ide=2 area=2 vm=0.99999 va=-0.2292",
                "ibus=4 baskv=230 area=1 vm=0.9998 va=-1.1462",
            ],
            load=["ibus=2 pl=50", "ibus=4 pl=200"],
            generator=["ibus=1 pg=245 pt=600 pb=0", "ibus=3 pg=5 pt=5 pb=5 qt=0 qb=0"],
            acline=[f"ibus={one} jbus={other} xpu=0.01" for one, other in ((1, 2), (2, 3), (1, 4))],
        )
    )
    (file := tmp_path / "first.raw").write_bytes(export)
    with founded(program, tmp_path, {"west": file}, by_area=True) as centers:
        replica, watcher = centers["west"]
        submitted(watcher.take("1.raw", export))
        assert replica.outcome(1)["state"] == "published"
        lost_mw = studied_with(replica, "branch,L-1-2-1,status,0")["lost_load_mw"]
    assert lost_mw == pytest.approx(50)


def test_a_grid_that_its_reference_unit_balances_is_no_pocket(program, tmp_path):
    """Bus 3 feeds in 50 MW and holds no voltage. With one line, bus 2 falls to 0.943 pu."""
    case = network(
        bus=[
            "ibus=1 baskv=230 ide=3 area=1",
            "ibus=2 baskv=230 area=1 vm=0.974726 va=-3.67636",
            "ibus=3 baskv=230 area=2 vm=0.974672 va=-3.07326",
        ],
        load=["ibus=2 pl=300 ql=90", "ibus=3 pl=-50"],
        generator=["ibus=1 pg=250 pt=0 pb=0"],
        acline=["ibus=1 jbus=2 xpu=0.05", "ibus=1 jbus=2 ckt=2 xpu=0.05", "ibus=2 jbus=3 xpu=0.02"],
    )
    model, folder = study_of(program, tmp_path, case, "--own", "--area", 1), tmp_path / "west/FED"
    program.succeed(
        *("init", folder, "--name", "west", "--id", 1, "--replica", "127.0.0.1:21002"),
        *("--model", model / "model.csv", "--contingencies", model / "contingencies.csv"),
    )
    card = folder / "centers/west/card.toml"
    program.succeed("federate", card, "--out", folder / "federation.toml", "--slack", "reference")
    readings = f"{HEADER}gen,B1-G1,pg,250\nload,B2-L1,p,300\nload,B2-L1,q,90\nboundary,L-2-3-1,p,-50\n"
    readings += "boundary,L-2-3-1,q,0\nend,,,\n"
    with OwnCenter(program, folder).running() as federation:
        assert federation.publish(1, {"west": readings.encode()}).solution
        [replica] = federation.replicas
        outages = replica.get("/v1/solutions/1/area")["contingencies"]
        [key] = (each["key"] for each in outages if each["id"] == "L-1-2-1")
        lowest_pu = min(bus["vm_pu"] for bus in replica.get(f"/v1/solutions/1/area?contingency={key}")["buses"])
    assert lowest_pu == pytest.approx(0.943, abs=0.001)


@contextmanager
def west(program, folder, first):
    """Gives its results for an export."""
    (file := folder / "first.raw").write_bytes(raw(first))
    with founded(program, folder, {"west": file}, by_area=True) as centers:
        replica, watcher = centers["west"]

        def results(snapshot, export):
            assert submitted(watcher.take(f"{snapshot}.raw", raw(export)))[0] == snapshot
            assert (outcome := replica.outcome(snapshot))["state"] == "published", outcome
            return replica.get(f"/v1/solutions/{snapshot}/area")

        yield results


def test_either_tie_of_a_solar_farm_takes_over_from_the_other(program, tmp_path):
    export = network(
        bus=[
            "ibus=1 baskv=230 ide=3 area=1",
            "ibus=2 baskv=230 ide=2 area=2 va=-0.2865",
            "ibus=3 baskv=230 ide=2 area=1 vm=0.99998 va=0.0573",
        ],
        load=["ibus=1 pl=50", "ibus=2 pl=220"],
        generator=[
            "ibus=1 pg=100 pt=300 pb=0",
            "ibus=2 pg=50 pt=300 pb=0",
            "ibus=3 pg=120 pt=120 pb=120 qt=0 qb=0",
        ],
        acline=["ibus=1 jbus=2 xpu=0.01", *(f"ibus=2 jbus=3 ckt={circuit} xpu=0.01 rate1=80" for circuit in "12")],
    )
    with west(program, tmp_path, export) as results:
        area = results(1, export)
    outages = {each["key"]: each["id"] for each in area["contingencies"]}
    overloading = {outages[each["contingency"]] for each in area["violations"]}
    assert overloading == {"L-2-3-1", "L-2-3-2"}


X_PU = 0.05
LINES = ["ibus=1 jbus=2", "ibus=2 jbus=3", "ibus=3 jbus=4 rate1=40"]


def pocket(source_pu=1.03, load_mw=50, solar_mw=0, ties=1, more_lines=()):
    """Solved. Buses 3 and 4 hang on the other area's bus 2, and the line between them is overloaded."""
    drawn, beyond = complex(load_mw - solar_mw, 10) / 100, source_pu
    for _ in range(50):
        current = (drawn / beyond).conjugate()
        near = source_pu - 1j * X_PU / ties * current
        beyond = near - 1j * X_PU * current
    stated = [f"vm={abs(each):.7f} va={math.degrees(cmath.phase(each)):.6f}" for each in (near, beyond)]
    lines = [*LINES, *["ibus=2 jbus=3 ckt=2"] * (ties - 1), *more_lines]
    records = network(
        bus=[
            f"ibus=1 baskv=230 ide=3 area=1 vm={source_pu} va=2.7",
            f"ibus=2 baskv=230 ide=2 area=2 vm={source_pu}",
            f"ibus=3 baskv=230 area=1 {stated[0]}",
            f"ibus=4 baskv=230 ide=2 area=1 {stated[1]}",
        ],
        load=[f"ibus=2 pl={200 - load_mw + solar_mw}", f"ibus=4 pl={load_mw} ql=10"],
        generator=[
            *(f"ibus={bus} pg=100 pt=300 pb=0 vs={source_pu}" for bus in (1, 2)),
            f"ibus=4 pg={solar_mw} pt={solar_mw} pb={solar_mw} qt=0 qb=0 stat={int(solar_mw > 0)}",
        ],
        acline=[f"{line} xpu={X_PU}" for line in lines],
    )
    return records, abs(beyond)


def far_pu(area):
    return next(bus["vm_pu"] for bus in area["buses"] if bus["bus"] == 4 or bus["name"] == "B4")


def lost_mw(area, outage):
    key = next(each["key"] for each in area["contingencies"] if outage in each["id"])
    assert key not in [each["contingency"] for each in area["no_solution"]]
    return sum(each["lost_load_mw"] for each in area["losses"] if each["contingency"] == key)


def test_load_that_an_outsider_feeds_is_live_at_each_exports_voltage(program, tmp_path):
    with west(program, tmp_path, pocket()[0]) as results:
        for snapshot, state in enumerate([{}, {"source_pu": 0.96, "load_mw": 70}], 1):
            export, expected_pu = pocket(**state)
            area = results(snapshot, export)
            assert area["lost_load_mw"] == 0, area["cautions"]
            assert far_pu(area) == pytest.approx(expected_pu, abs=1e-5)
            assert "L-3-4-1" in [each["name"] for each in area["violations"] if not each["contingency"]]
            assert len(area["generators"]) == 2
        assert lost_mw(area, "L-2-3-1") == lost_mw(area, "L-3-4-1") == pytest.approx(70)


def test_a_second_tie_takes_over(program, tmp_path):
    export, expected_pu = pocket(ties=2)
    with west(program, tmp_path, export) as results:
        area = results(1, export)
    assert far_pu(area) == pytest.approx(expected_pu, abs=1e-5)
    assert lost_mw(area, "L-2-3-1") == lost_mw(area, "L-2-3-2") == 0


def test_a_pocket_may_export_its_solar_power(program, tmp_path):
    export, expected_pu = pocket(solar_mw=120, ties=2)
    with west(program, tmp_path, export) as results:
        area = results(1, export)
    assert far_pu(area) == pytest.approx(expected_pu, abs=1e-5)
    assert (lost_mw(area, "L-2-3-1"), lost_mw(area, "L-3-4-1")) == pytest.approx((0, 50))


def test_a_pocket_comes_and_goes_with_the_switching(program, tmp_path):
    def export(status):
        return solved(program, tmp_path, pocket(more_lines=[f"ibus=1 jbus=3 stat={status}"])[0])

    with west(program, tmp_path, export(1)) as results:
        for snapshot, status in enumerate([1, 0, 1], 1):
            area = results(snapshot, export(status))
            assert area["lost_load_mw"] == 0
            assert lost_mw(area, "L-2-3-1") == pytest.approx(0 if status else 50)


def test_an_outsider_without_units_feeds_nothing(program, tmp_path):
    def export(status):
        angles = [0, -0.573, -0.859] if status else [0, 0, 0]
        return network(
            bus=[
                f"ibus={bus} baskv=230 {kind} va={angle}"
                for bus, kind, angle in zip((1, 2, 3), ("ide=3 area=1", "area=1", "area=2"), angles, strict=True)
            ]
            + ["ibus=4 baskv=230 area=1 va=-0.573"],
            load=["ibus=2 pl=50", "ibus=3 pl=50", "ibus=4 pl=100"],
            generator=["ibus=1 pg=200 pt=300 pb=0"],
            acline=[f"ibus=1 jbus=2 xpu=0.01 stat={status}", "ibus=2 jbus=3 xpu=0.01", "ibus=1 jbus=4 xpu=0.01"],
        )

    with west(program, tmp_path, export(1)) as results:
        assert results(1, export(0))["lost_load_mw"] == pytest.approx(50)


def test_a_pocket_may_reach_into_a_second_member(program, tmp_path):
    """Bus 3 is the first member's and bus 4 the second's, and neither has a unit there."""
    export = raw(
        network(
            bus=[
                "ibus=1 baskv=230 ide=3 area=1",
                "ibus=2 baskv=230 ide=2 area=3 va=-0.5730",
                "ibus=3 baskv=230 area=1 vm=0.99995 va=-0.8595",
                "ibus=4 baskv=230 area=2 vm=0.99994 va=-1.1460",
            ],
            load=["ibus=2 pl=150", "ibus=4 pl=50"],
            generator=["ibus=1 pg=100 pt=300 pb=0", "ibus=2 pg=100 pt=300 pb=0"],
            acline=[f"ibus={bus} jbus={bus + 1} xpu=0.01" for bus in (1, 2, 3)],
        )
    )
    (file := tmp_path / "first.raw").write_bytes(export)
    with founded(program, tmp_path, {"west": file, "east": file}, by_area=True) as centers:
        for _, watcher in centers.values():
            submitted(watcher.take("1.raw", export))
        replica = centers["east"][0]
        assert replica.outcome(1)["state"] == "published"
        area = replica.get("/v1/solutions/1/area")
    assert area["lost_load_mw"] == 0, area["cautions"]
