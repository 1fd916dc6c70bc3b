"""A solved outage is within 1e-4 pu of exact, even on a feeder of kilowatts that has a coupler of no impedance."""

import numpy as np
from open_bugs import promised
from tiny_feeder import FIRST_CABLE, assessments

OUTAGES = [f"branch-{FIRST_CABLE + cable}" for cable in (0, 7)]
LOADINGS = np.linspace(0.5, 1.05, 56)


def voltages_with(program, folder, coupler_pu):
    return {
        (index, outage, bus["bus"]): bus["vm_pu"]
        for index, assessment in enumerate(assessments(program, folder, LOADINGS, OUTAGES, coupler_pu=coupler_pu))
        for outage in OUTAGES
        if assessment.outages[outage]["status"] == "solved"
        for area in assessment.areas_after(outage)
        for bus in area["buses"]
    }


def test_a_coupler_to_an_idle_bus_changes_no_voltage(program, tmp_path):
    """Where the last step ends decides the error, so there are many loadings."""
    exact, read = voltages_with(program, tmp_path / "exact", 0.01), voltages_with(program, tmp_path / "stiff", 0)
    errors_pu = [abs(read[place] - exact[place]) for place in exact.keys() & read.keys()]
    assert len(errors_pu) > 0.9 * len(exact) > 8 * len(LOADINGS)
    promised(max(errors_pu) < 1e-4, (max(errors_pu), sum(error >= 1e-4 for error in errors_pu)))
