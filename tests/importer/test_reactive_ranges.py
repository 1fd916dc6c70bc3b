"""A unit whose voltage control is on, and whose limits leave it no reactive range."""

from math import inf

import pytest
from cgmes_case import of, packed, valley
from importing import areas, imported
from raw_records import PLAIN, changed, network, raw

CONTROL = "qmin_mvar", "qmax_mvar", "regulates", "vg_pu"


def with_mill(*without_range):
    case = valley().unit("Mill", "Glen", 50).control("Mill", "Mill-1", 402).set("Mill", of("RotatingMachine", q=-20))
    for unit in without_range:
        case.set(unit, of("SynchronousMachine", minQ=0, maxQ=0), "EQ")
    return case


@pytest.mark.parametrize("options", [(), ("--no-q-limits",)])
def test_it_keeps_its_output_or_without_limits_its_setpoint(program, tmp_path, options):
    with imported(program, tmp_path / "case.zip", packed(with_mill("Mill").files()), "--areas", 1, *options) as running:
        [area] = areas(running)
    [mill], [glen] = (
        [row for row in area[table] if row["name"] == name]
        for table, name in (("generators", "Mill"), ("buses", "Glen"))
    )
    assert (glen["vm_pu"] == pytest.approx(1.005, abs=1e-5)) == bool(options)
    assert (mill["q_mvar"] == pytest.approx(20, abs=1e-3)) != bool(options)


def test_it_is_listed(read):
    assert read(with_mill("Mill")).lists("range under 1 MVAr", "Mill")


def test_a_file_in_which_all_limits_are_zero_states_none(read):
    model = read(with_mill("Mill", "Dam"))
    assert model.numbers("gen", "Mill", *CONTROL) == [-inf, inf, 1, 1.005] and model.lists("taken as none", "Mill")


def test_a_swing_units_zeros_are_no_limits(read):
    model = read(raw(changed(PLAIN, "generator", "qt=0 qb=0 vs=1.02", row=0)))
    assert model.numbers("gen", "B1-G1", *CONTROL) == [-inf, inf, 1, 1.02]


def test_it_does_not_give_its_setpoint_to_a_plant_that_has_a_range(read):
    units = ["ibus=1 pg=100", "ibus=2 machid='PV' qt=0 qb=0 vs=0.95", "ibus=2 qt=50 qb=-50 vs=1.04"]
    model = read(raw(PLAIN | network(generator=units)))
    assert [model.row("gen", name)["regulates"] for name in ("B2-GPV", "B2-G1")] == ["0", "1"]


def test_it_gets_no_center_refused_by_watching_another_area(read):
    case = changed(changed(PLAIN, "generator", "qt=0 qb=0 ireg=3"), "bus", "area=2", row=2)
    assert read(raw(case), own=True, area=1).row("gen", "B2-G1")["regulates"] == "0"
