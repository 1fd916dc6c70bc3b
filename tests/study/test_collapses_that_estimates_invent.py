"""A sound random network, in which every voltage stays over 1 pu after the loss of the reference unit."""

import re

import pytest
from studying import done
from test_estimates_of_random_networks import running


@pytest.mark.parametrize("factor", [1, 1.002, 1.05, 1.1])
def test_a_little_more_load_brings_no_collapse(program, tmp_path, factor):
    with running(program, tmp_path, 30053, "reference") as federation:
        files, asker = federation.snapshot_files(1), federation.replicas[0]
        more = re.sub(r"(?<=,pd,)\S+", lambda load: str(factor * float(load[0])), files[asker.center].decode())
        for snapshot, readings in enumerate((files | {asker.center: more.encode()}, files), 1):
            assert federation.publish(snapshot, readings, federation.replicas).solution
        assert not asker.get("/v1/solutions/1")["solution"]["contingencies"]["collapse"]
        collapses = done(asker, snapshot=1, absent=["area-3"])["contingencies"]["collapse"]
    assert not collapses
