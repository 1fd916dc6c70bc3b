"""What `bench.validate` takes for a fault of Tieline's, on a line whose two roots are known in closed form."""

import numpy as np
import pytest

from bench.peers.problem import Problem
from bench.peers.verdict import OUTAGE_TOLERANCE_PU, Verdict, compare, compare_with_peer
from harness.case import read_case
from harness.physics import Rules

LINE = """function mpc = line
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
1 3 0 0 0 0 1 1 0 230 1 1.1 0.9;
2 1 400 0 0 0 1 1 0 230 1 1.1 0.9;
];
mpc.gen = [
1 400 0 2000 -2000 1 100 1 900 0;
];
mpc.branch = [
1 2 0 {x} 0 0 0 0 0 0 1 -360 360;
];
"""


@pytest.mark.parametrize("shared_slack", [False, True])
@pytest.mark.parametrize("x", [0.1, -0.1])
def test_only_a_lower_root_that_tieline_withholds_is_no_fault(tmp_path, x, shared_slack):
    (tmp_path / "case.m").write_text(LINE.format(x=x))
    problem = Problem(read_case(tmp_path / "case.m"), Rules(shared_slack=shared_slack))
    upper, lower = (np.array([1, real - 4j * x]) for real in (0.8, 0.2))

    def verdict(ours, theirs):
        return compare_with_peer(problem, ours, theirs, OUTAGE_TOLERANCE_PU).verdict

    assert verdict(None, lower) == Verdict.PEER_LOWER_BRANCH
    assert verdict(None, upper) == Verdict.MISSED
    assert verdict(lower, upper) == Verdict.DIFFERENT
    assert compare(problem, None, lower, OUTAGE_TOLERANCE_PU).verdict == Verdict.MISSED
