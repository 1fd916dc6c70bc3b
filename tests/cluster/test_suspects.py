"""A refusal for one center's reading suspects that center."""

import re

import pytest
from deployment import Deployment, synth
from open_bugs import open_bug, promised


def must_suspect_its_own_center(program, tmp_path, reading):
    study = synth(program, tmp_path, "--areas 4 --buses 400 --ties 16 --contingencies 4 --seed 3")
    with Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", 300).running() as federation:
        federation.must_publish(1)
        files = federation.snapshot_files(1)
        files["area-1"], changed = re.subn(rb"(?m)^bus,22,qd,.*", b"bus,22,qd," + reading, files["area-1"])
        outcome = federation.publish(2, files).outcome
        assert changed == 1 and outcome["reason"] == "diverged"
        promised(outcome["suspect_areas"] == ["area-1"], outcome)


@pytest.mark.parametrize("reading", [b"-9999", b"-32767"])
def test_a_reading_that_drives_voltages_up_suspects_its_own_center(program, tmp_path, reading):
    must_suspect_its_own_center(program, tmp_path, reading)


@open_bug("refusal-suspects-only-healthy-centers")
def test_an_absurd_negative_reading_suspects_its_own_center(program, tmp_path):
    must_suspect_its_own_center(program, tmp_path, b"-1e20")
