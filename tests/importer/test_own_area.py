"""What --area makes of the equipment at its border, and beyond."""

import math

import pytest
from raw_records import LINK, PLAIN, SPLIT, changed, network, raw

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
        network(facts=["name='UPFC' ibus=1 jbus=3"]),
        changed(LINK, "vscdc", "rdc=5 ibus2=3"),
        changed(LINK, "vscdc", "vsreg1=2 ibus2=3"),
    ],
)
def test_only_a_centers_own_equipment_gets_its_file_refused(read, equipment):
    assert read(raw(EAST | equipment), own=True, area=1).refuses()
    assert read(raw(EAST | equipment), own=True, area=2).text == read(raw(EAST), own=True, area=2).text
