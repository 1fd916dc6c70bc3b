"""Which outages leave the fast path depends on the network, and not on which replica answers, or when."""

import re
import subprocess

from deployment import Deployment, synth
from studying import counted


def test_a_cluster_has_the_hard_outages_of_the_solver_alone(program, tmp_path):
    # With so many ties, and so few hard outages in each batch, each is a task of its own.
    options = "--areas 8 --buses 2400 --ties 48 --contingencies 600 --collapse-share 0.02 --limited-share 0.6"
    study = synth(program, tmp_path, options)
    command = [program.path.with_name("solve_study"), study, "--snapshots", "1"]
    expected = sum(map(int, re.findall(r"(\d+) alone", subprocess.check_output(command, text=True))))
    assert expected >= 12
    with Deployment(program, study, tmp_path, "--deadline", 300).running() as federation:
        federation.must_publish(1)
        assert sum(counted(replica, "hard_outage") for replica in federation.replicas) == expected
