"""A refusal for one center's reading suspects that center."""

import re

import pytest
from deployment import Deployment, synth


@pytest.mark.parametrize("reading", [b"-9999", b"-32767", b"-1e8", b"-1e20", b"-3.4e38"])
def test_a_reading_that_drives_voltages_up_suspects_its_own_center(program, tmp_path, reading):
    study = synth(program, tmp_path, "--areas 4 --buses 400 --ties 16 --contingencies 4 --seed 3")
    with Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", 300).running() as federation:
        federation.must_publish(1)
        files = federation.snapshot_files(1)
        files["area-1"], changed = re.subn(rb"(?m)^bus,22,qd,.*", b"bus,22,qd," + reading, files["area-1"])
        outcome = federation.publish(2, files).outcome
        assert changed == 1 and outcome["reason"] == "diverged"
        assert outcome["suspect_areas"] == ["area-1"], outcome
