"""A pandapower file gives the network that pandapower solves."""

import json
import subprocess
from pathlib import Path

import pytest
from importing import areas, published


@pytest.fixture(scope="module")
def nets(program, tmp_path_factory):
    folder = tmp_path_factory.mktemp("pandapower")
    subprocess.run([program.importers_python, Path(__file__).with_name("write_pandapower.py"), folder], check=True)
    return folder


@pytest.mark.parametrize("name", ["idle bus", "limited grid", "options"])
def test_the_voltages_are_pandapowers(program, nets, tmp_path, name):
    program.succeed("import", nets / f"{name}.json", tmp_path / "study")
    with published(program, tmp_path / "study", "--slack", "reference", "--areas", 1) as federation:
        found = {bus["name"]: bus["vm_pu"] for bus in areas(federation)[0]["buses"]}
    expected = json.loads((nets / f"{name}.voltages").read_text())
    assert {bus: found[bus] for bus in expected} == pytest.approx(expected, abs=1e-5)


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
