"""A pandapower file gives the network that pandapower solves."""

import json
import subprocess
from math import inf
from pathlib import Path

import pytest
from importing import areas, published


@pytest.fixture(scope="module")
def nets(program, tmp_path_factory):
    folder = tmp_path_factory.mktemp("pandapower")
    subprocess.run([program.importers_python, Path(__file__).with_name("write_pandapower.py"), folder], check=True)
    return folder


@pytest.mark.parametrize("name", ["idle bus", "limited grid", "options", "rarer equipment"])
def test_the_voltages_are_pandapowers(program, nets, tmp_path, name):
    program.succeed("import", nets / f"{name}.json", tmp_path / "study")
    with published(program, tmp_path / "study", "--slack", "reference", "--areas", 1) as federation:
        found = {bus["name"]: bus["vm_pu"] for bus in areas(federation)[0]["buses"]}
    expected = json.loads((nets / f"{name}.voltages").read_text())
    assert {bus: found[bus] for bus in expected} == pytest.approx(expected, abs=1e-5)


def test_an_extended_ward_feeds_no_load(program, nets, tmp_path):
    program.succeed("import", nets / "ward.json", tmp_path / "study")
    with published(program, tmp_path / "study", "--slack", "reference", "--areas", 1) as federation:
        assert {bus["name"]: bus["vm_pu"] for bus in areas(federation)[0]["buses"]}["bus 3"] is None


@pytest.mark.parametrize("names", [("star ratio", "star ratio with an angle"), ("star shifter", "terminal shifter")])
def test_a_tap_at_the_star_point_counts(read, nets, names):
    found, right = (read((nets / f"{name}.json").read_bytes()).row("branch", "trafo3w 0 mv") for name in names)
    assert found == right and (float(found["tap"]), float(found["shift_deg"])) != pytest.approx((1, 0))


def test_a_branch_with_a_missing_parameter_is_refused_by_name(read, nets):
    assert read((nets / "no reactance.json").read_bytes()).refuses("line 0")


def test_an_option_that_is_not_followed_is_named(read, nets):
    assert read((nets / "options.json").read_bytes()).lists("(1): trafo_loading=power")


def test_zones_keep_their_numbers_or_are_told_theirs(read, nets):
    numbered, named = (read((nets / f"{kind} zones.json").read_bytes()) for kind in ("numbered", "named"))
    assert [int(bus["area"]) for bus in numbered.rows("bus")[:5]] == [2, 2, 10, 10, 7]
    assert [int(bus["area"]) for bus in named.rows("bus")[:5]] == [2, 2, 1, 1, 2]
    assert named.lists("zone East is area 1", "zone West is area 2")


def test_only_its_own_zones_motor_gets_a_center_refused(read, nets):
    file = (nets / "numbered zones with a motor.json").read_bytes()
    assert read(file, own=True, area=10).refuses("motor 0") and read(file, own=True, area=2).text


def test_a_dc_line_wholly_in_another_zone_is_left_out(read, nets):
    file = (nets / "numbered zones with a DC line.json").read_bytes()
    home, abroad = (read(file, own=True, area=area) for area in (10, 2))
    assert len(home.rows("dc_terminal")) == 2
    assert abroad.text and not abroad.rows("dc_terminal") and len(abroad.rows("gen")) == 1


def test_limits_for_after_an_outage_are_read_or_listed(read, nets):
    model = read((nets / "prepared for outages.json").read_bytes())
    at_from = {
        name: {seconds: value for (end, _, seconds), value in model.limits(name).items() if end == "from"}
        for name in ("line 0", "line 1", "trafo 0")
    }
    assert at_from["line 0"] == {inf: 1000, 600: 2000} and at_from["line 1"] == {inf: 1600, 600: 1200}
    assert at_from["trafo 0"][600] == pytest.approx(1.2 * at_from["trafo 0"][inf])
    assert {float(row["value"]) for row in model.rows("limit") if row["outages_only"] == "1"} == {1200}
    assert model.lists("min_vm_nminus1_pu", "bus 2")


def test_a_controller_of_the_owners_own_class_is_listed(read, nets):
    assert read((nets / "own controller.json").read_bytes()).lists("controller 0")
