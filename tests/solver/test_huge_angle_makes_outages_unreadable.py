"""Whatever angle a model gives the reference bus, the states have their angle differences and can be read."""

import pytest
from deployment import Deployment
from steps import publish
from tiny import Bus, Line, Network

from harness.case import REFERENCE


@pytest.mark.parametrize("angle_deg", [1e20, -1e300])
def test_an_outage_has_the_same_angle_difference(program, tmp_path, angle_deg):
    def angle_across(reference_deg):
        folder = tmp_path / str(reference_deg)
        buses = [Bus(1, REFERENCE, va=reference_deg), Bus(2, pd=100), Bus(1, pd=10)]
        study = Network(buses, lines=[Line(), Line(), Line(1, 3)], outages=["branch-1"]).write(folder / "study")
        with Deployment(program, study, folder, "--replicas", 1).running() as federation:
            sending, receiving = publish(federation, 1).areas_after("branch-1")
        return (sending["buses"][0]["va_deg"] - receiving["buses"][0]["va_deg"]) % 360

    assert angle_across(angle_deg) == pytest.approx(angle_across(0), abs=0.01)
