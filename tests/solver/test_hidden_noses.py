"""Twin feeders stay off their lower branches, whatever happens at the border."""

from open_bugs import promised
from small_networks import deploy
from steps import publish

# The lower roots of buses 3 and 4 lie near 1 pu, and their upper ones above this.
ABOVE_THE_NOSES_PU = 1.2
BUSES = [(3, 0, 0, 0, 1), (1, 100, 20, 0, 2), (1, 60, 100, 110, 2), (1, 57, 100, 110, 2)]
UNITS = [(1, 220, 9999, -9999, 1)]
FEEDERS = [(2, 3, 0, 0.5, 0), (2, 4, 0, 0.5, 0)]


def lowest_feeder_pu(areas):
    return min(bus["vm_pu"] for area in areas for bus in area["buses"] if bus["bus"] in (3, 4))


def base_areas(federation):
    return [replica.get("/v1/solutions/1/area") for replica in federation.replicas]


def test_the_loss_of_a_tie_leaves_both_feeders_on_the_upper_branch(program, tmp_path):
    branches = [(1, 2, 0, 0.02, 0)] * 2 + FEEDERS
    with deploy(program, tmp_path, BUSES, UNITS, branches, outage="branch-1").running() as federation:
        assessment = publish(federation, 1)
        assert lowest_feeder_pu(base_areas(federation)) > ABOVE_THE_NOSES_PU
        lowest_pu = lowest_feeder_pu(assessment.areas_after("branch-1"))
        assert lowest_pu > ABOVE_THE_NOSES_PU


def test_a_neighbours_series_capacitor_excuses_no_other_noses(program, tmp_path):
    buses = [*BUSES, (1, 0, 0, 0, 1), (1, 0, 0, 0, 2), (1, 120, 20, 0, 2)]
    compensated_line = [(1, 5, 0, -0.4, 0), (5, 6, 0, 0.02, 0), (6, 7, 0.01, 0.7, 0)]
    branches = [(1, 2, 0, 0.01, 0)] * 2 + FEEDERS + compensated_line
    with deploy(program, tmp_path, buses, UNITS, branches, outage="branch-1").running() as federation:
        federation.must_publish(1)
        lowest_pu = lowest_feeder_pu(base_areas(federation))
        promised(lowest_pu > ABOVE_THE_NOSES_PU, lowest_pu)
