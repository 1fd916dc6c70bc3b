"""A suspect's own answer says where to look."""

import pytest
from deployment import Deployment, with_rows
from open_bugs import promised
from tiny import Bus, Line, Network

from harness.case import REFERENCE
from harness.federation import now

BR_X = 3


def mistype_a_reactance(branches):
    branches[0][BR_X] = "10"


@pytest.mark.parametrize("has_published", [True, False])
def test_a_refusal_points_at_a_mistyped_reactance(program, tmp_path, has_published):
    network = Network([Bus(1, REFERENCE), Bus(2), Bus(2, pd=100)], lines=[Line(), Line(2, 3)])
    with Deployment(program, network.write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        if has_published:
            federation.must_publish(1)
        neighbour, culprit = federation.replicas
        version = culprit.load_model(with_rows(culprit.model(), "branch", mistype_a_reactance))
        neighbour.submit(2, now(), federation.readings("area-1"))
        culprit.submit(2, now(), federation.readings("area-2"), f"&model_version={version}")

        outcome = culprit.outcome(2)
        assert outcome["reason"] == "diverged", outcome
        promised({2, 3} & set(outcome["where_to_look"]["buses"]), outcome)
