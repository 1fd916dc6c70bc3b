"""A RAW export that updates the loaded network gives the model that loading it gives."""

import json
import subprocess
from pathlib import Path

import pytest
import raw_case

READINGS = {"voltages", "units' settings", "units", "loads", "shunts"}
EQUIPMENT = {"a tap between its steps", "a reactance"}


def taken_without_loading(program, export):
    command = [program.importers_python, Path(__file__).with_name("raw_cycles.py"), export]
    cycles = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    assert [cycle for cycle in cycles if cycle["differences"]] == []
    taken = {cycle["change"] for cycle in cycles if not cycle["was_loaded"]}
    assert not taken & EQUIPMENT
    return taken


def test_powers_and_switching(program, tmp_path):
    write = "import sys, pypowsybl; pypowsybl.network.create_ieee118().save(sys.argv[1], 'PSS/E')"
    subprocess.run([program.importers_python, "-c", write, tmp_path / "case.raw"], check=True)
    assert taken_without_loading(program, tmp_path / "case.raw") >= READINGS | {"powers", "branches"}


@pytest.mark.parametrize("revision", [33, 35])
def test_taps_and_switched_shunts(program, tmp_path, revision):
    text = raw_case.raw(revision)
    node = ",0" * (revision == 35)
    for held, regulating in (
        (f",0,0{node},1.1,0.9,1.1,0.9,33,1,", f",1,4{node},1.1,0.9,1.1,0.9,33,0,"),
        (",0,0,1,1.05,0.95,", ",1,0,1,1.05,0.95,"),
    ):
        assert held in text
        text = text.replace(held, regulating)
    (tmp_path / "case.raw").write_text(text)
    assert taken_without_loading(program, tmp_path / "case.raw") >= {"taps", "sections"}
