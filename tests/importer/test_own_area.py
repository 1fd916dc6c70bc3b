"""What --area makes of the equipment at its border, and beyond."""

import math
import subprocess
from pathlib import Path

import pytest
import raw_records
from assessing import own_files
from cgmes_case import of
from founding import submitted
from open_bugs import open_bug, promised
from raw_records import LINK, PLAIN, SPLIT, changed, network, raw
from raw_ring import Ring
from sample_networks import FEEDERS, SHIFTER, linked_countries, ucte

EAST = changed(PLAIN, "bus", "area=2", row=3)
"""Bus 4 is the neighbour's."""


@pytest.mark.parametrize("area", [1, 2])
def test_the_flow_through_three_windings_is_that_of_the_files_voltages(read, area):
    """The tertiary is idle, so its angle is halfway."""
    case = changed(changed(EAST, "bus", "va=-6", row=3), "bus", f"va=-3 vm={math.cos(math.radians(3))}")
    tie = read(raw(case), own=True, area=area).row("tie", "T-3-4-5-1 winding 2")
    assert float(tie["p_mw"]) == pytest.approx((3 - 2 * area) * 1000 * math.sin(math.radians(6)))


def test_nothing_flows_through_a_neighbours_open_switch(read):
    case = changed(changed(SPLIT, "bus", "area=2 va=6", row=0), "subswd", "stat=0", row=1)
    model = read(raw(case), own=True, area=2)
    assert model.numbers("tie", "L-1-2-1", "p_mw") == [0] and float(model.row("tie", "L-1-3-1")["p_mw"]) > 100


def test_no_outage_has_the_name_of_a_dc_line_that_it_takes_at_one_end(read):
    model, name = read(raw(EAST | LINK), own=True, area=1), "VscDcTransmissionLine-LINK"
    assert {each for each in model.outage_ids() if name in each} == {f"{name} at this end only"}
    assert model.lists("outage", name)


@pytest.mark.parametrize(
    "equipment",
    [
        network(indmach=["ibus=3"]),
        {"load": PLAIN["load"] * 2},
        network(facts=["name='UPFC' ibus=1 jbus=3"]),
        changed(LINK, "vscdc", "rdc=5 ibus2=3"),
        changed(LINK, "vscdc", "vsreg1=2 ibus2=3"),
    ],
)
def test_only_a_centers_own_equipment_gets_its_file_refused(read, equipment):
    assert read(raw(EAST | equipment), own=True, area=1).refuses()
    assert read(raw(EAST | equipment), own=True, area=2).text == read(raw(EAST), own=True, area=2).text


@pytest.mark.parametrize("equipment", ["Clamp", "EquivalentBranch", "StaticVarCompensator"])
def test_nor_does_a_neighbours_equipment_in_cgmes(read, equipment):
    west, east = linked_countries()
    if equipment == "StaticVarCompensator":
        west.compensator("Odd", "Peak").control("Odd", "Out-1", 10, "reactivePower")
    elif equipment == "EquivalentBranch":
        west.place("Glen").element(equipment, "Odd", ["Peak", "Glen"], of(equipment, r=1, x=10, r21=1, x21=20))
    else:
        west.element(equipment, "Odd", ["Peak"])
    assert read(west.files() | east.files(), own=True, area=1).refuses("Odd")
    assert len(read(west.files() | east.files(), own=True, area=2).rows("tie")) == 1


def test_nor_does_a_neighbours_table_of_taps_in_ucte(read):
    dutch = b"##ZNL\nNDYKE_11              0 0 400.00    50.0     0.0     0.0     0.0\n##L\n"
    dutch += b"BHILL_11 NDYKE_11 1 0 1.0000 20.000 0.000000   1000\n"
    file = ucte().replace(b"##L\n", dutch) + f"##TT\n{SHIFTER}     0 0.0000 40.000  0.00  0.00\n".encode()
    assert read(file, own=True, area=1).refuses("##TT") and len(read(file, own=True, area=2).rows("tie")) == 1


def test_rounded_voltages_do_not_decide_the_flow_over_a_border_breaker(read):
    """With 100 MW and 4 MVAr, its ends differ by 0.00573 degrees and 0.000004 pu."""
    case = network(
        bus=["ibus=1 baskv=230 ide=3 area=2 vm=1.00001 va=0.0057", "ibus=2 baskv=230 ide=2 vm=1"],
        load=["ibus=2 pl=110 ql=4"],
        generator=["ibus=1 pg=100", "ibus=2 pg=10"],
        acline=["ibus=1 jbus=2 xpu=0.0001"],
    )
    assert read(raw(case), own=True, area=1).row("tie", "L-1-2-1")["q_mvar"].startswith("-4.0")


@pytest.mark.parametrize(
    ("kind", "fields", "name"),
    [
        *(("generator", fields, "B2-G1") for fields in ("vs=0", "pt=0 pb=50", "qt=-60")),
        ("transformer", "windv1=0.0", "T-2-3-1"),
    ],
)
def test_a_senseless_value_counts_only_at_home_and_in_service(read, kind, fields, name):
    case = changed(changed(EAST, "transformer", "jbus=3 x1_2=0"), kind, fields)
    assert read(raw(case), own=True, area=2).text and read(raw(changed(case, kind, "stat=0")), own=True, area=1).text
    assert name in read(raw(case), own=True, area=1).said


def test_an_idle_unit_of_another_area_needs_no_setpoint(read):
    case = changed(FEEDERS, "bus", "area=2 ide=2")
    case["generator"].append(raw_records.record("ibus=3 stat=0"))
    assert read(raw_records.raw(case), own=True, area=1).text
    model = read(raw_records.raw(changed(case, "generator", "vs=0")), own=True, area=1)
    assert model.text, model.said


def test_a_tie_of_no_impedance_carries_an_outsiders_load(read):
    """A solved case has one voltage at both its ends."""
    ring = Ring(swing_deg=5, outsider_deg=0)
    ring.loads["5,'1'"] = 40
    model = read(ring.raw().replace(b"2,5,'1',0.005,0.05,0.02", b"2,5,'1',0,0.0001,0"), own=True, area=1)
    assert float(model.row("tie", "L-2-5-1")["p_mw"]) or "L-2-5-1" in model.said, "it carries nothing"


def test_a_tie_to_an_isolated_bus_is_open(read):
    def status(case):
        return read(raw(case), own=True, area=1).row("tie", "T-2-4-1")["status"]

    assert (status(EAST), status(changed(EAST, "bus", "ide=4", row=3))) == ("1", "0")


def test_a_neighbours_tap_that_holds_an_own_bus_is_listed(read):
    case = changed(EAST, "transformer", "cod1=1 cont1=4 vma1=1.01 vmi1=0.99")
    assert read(raw(case), own=True, area=2).lists("left out", "T-2-4-1")
    assert not read(raw(EAST), own=True, area=2).lists("left out", "T-2-4-1")


@pytest.mark.parametrize(("line", "side"), [("Tie", "TWO"), ("Tie", "ONE"), ("Inner", "TWO")])
def test_overload_management_stays_if_it_watches_an_own_end_and_is_listed_otherwise(
    program, read, tmp_path, line, side
):
    script = Path(__file__).with_name("write_overload_management.py")
    subprocess.run([program.importers_python, script, tmp_path / "grid.xiidm", line, side], check=True)
    model = read((tmp_path / "grid.xiidm").read_bytes(), own=True, area=2)
    is_own = (line, side) == ("Tie", "TWO")
    assert [row["end"] for row in model.rows("scheme")] == ["from"] * is_own
    assert model.lists("left out", "Relief") != is_own
    assert not read((tmp_path / "grid.xiidm").read_bytes(), own=True, area=1).rows("scheme")


@open_bug("ring-fed-at-both-ends-loses-a-half")
def test_a_ring_that_a_non_member_feeds_at_both_ends_loses_nothing_when_it_opens(program, tmp_path):
    ring = network(
        bus=[
            "ibus=1 baskv=230 ide=3 area=2 vm=1.02",
            *(f"ibus={bus} baskv=230 vm=1.0145 va=-1.938" for bus in (2, 3)),
        ],
        load=[f"ibus={bus} pl=70 ql=10" for bus in (2, 3)],
        generator=["ibus=1 pg=140 pt=900 pb=0 vs=1.02"],
        acline=[f"ibus={one} jbus={other} xpu=0.05" for one, other in ((1, 2), (2, 3), (1, 3))],
    )
    with own_files(program, tmp_path, {"own": raw(ring)}) as centers:
        replica, watcher = centers["own"]
        submitted(watcher.take("1.raw", raw(ring)))
        assert replica.outcome(1)["state"] == "published"
        area = replica.get("/v1/solutions/1/area")
    key = next(row["key"] for row in area["contingencies"] if row["id"].startswith("L-2-3"))
    promised(not [row for row in area["losses"] if row["contingency"] == key], "one town goes dark")


def test_a_line_whose_ends_a_solver_has_merged_spoils_no_ties_flow(read):
    """Bus 3 and bus 4 have one voltage, though the load's 200 MW pass between them."""
    lag = math.asin(0.2) * 180 / math.pi
    loss_mvar = 1000 * (1 - math.cos(math.radians(lag)))
    case = network(
        bus=[
            "ibus=1 baskv=230 ide=3",
            f"ibus=2 baskv=230 va={-lag}",
            *(f"ibus={bus} baskv=230 area=2 va={-2 * lag}" for bus in (3, 4)),
        ],
        load=[f"ibus=2 ql={-2 * loss_mvar}", f"ibus=4 pl=200 ql={-loss_mvar}"],
        generator=["ibus=1 pg=200 pt=600 pb=0"],
        acline=["ibus=1 jbus=2 xpu=0.1", "ibus=2 jbus=3 xpu=0.1", "ibus=3 jbus=4 xpu=0.00009"],
    )
    assert not read(raw(case), own=True, area=1).lists("holds no solution", "L-2-3-1")
