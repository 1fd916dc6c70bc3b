"""A short seeded run of the importer's fuzzer on each form that Tieline's own code reads."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from cgmes_case import packed, valley

FUZZ = Path(__file__).parents[2] / "fuzz"
SEED = os.environ.get("TIELINE_FIRST_SEED", "1")
RUNS = os.environ.get("TIELINE_SEEDS", "25")


def assert_withstands_damage(program, folder, export, *options):
    command = [program.importers_python, FUZZ / "importer.py", folder, export, "--seed", SEED, "--runs", RUNS, *options]
    ended = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    assert ended.returncode == 0, ended.stdout
    assert 0 < int(re.search(r"(\d+) accepted", ended.stdout)[1]) < int(RUNS)


@pytest.mark.parametrize("options", [(), ("--area", "1")], ids=["whole", "area"])
@pytest.mark.parametrize("export", sorted(FUZZ.glob("exports/*.raw*")), ids=lambda path: path.name)
def test_a_damaged_raw_file_is_read_or_refused(program, tmp_path, export, options):
    assert_withstands_damage(program, tmp_path, export, *options)


@pytest.mark.parametrize("export", sorted(FUZZ.glob("exports/*.[!r]*")), ids=lambda path: path.name)
def test_a_damaged_list_or_ucte_file_is_read_or_refused(program, tmp_path, export):
    assert_withstands_damage(program, tmp_path, export)


@pytest.mark.parametrize(("version", "nodes"), [(2, True), (2, False), (3, True)])
def test_a_damaged_cgmes_export_is_read_or_refused(program, tmp_path, version, nodes):
    case = valley(version, nodes).place("Yard", beside="Glen").place("Mill", 110).place("Shed", 20)
    case.switch("Coupler", "Glen", "Yard").load("Saws", "Mill", 20, 5).shunt("Bank", "Shed", 5)
    case.transformer("Star", "Yard", "Mill", "Shed").ratio_tap("Ratio", "Star-end2", 1)
    case.transformer("Shifter", "Peak", "Glen").phase_tap("Phase", "Shifter-end1", 2)
    case.control("Ratio", "Star-2", 110, band=2).control("Phase", "Shifter-1", 80, "activePower", band=20)
    case.compensator("Static", "Yard").control("Static", "Static-1", 400).dc_line("Peak", "Glen", 50)
    case.limit("Upper-1", 900).limit("Upper-1", 1100, "tatl", seconds=600).limit("Lower", 500, quantity="ApparentPower")
    if nodes:
        case.point("Pass", 10).line("Border", "Glen", "Pass")
    (export := tmp_path / "valley.zip").write_bytes(packed(case.files()))
    assert_withstands_damage(program, tmp_path, export, "--own")
