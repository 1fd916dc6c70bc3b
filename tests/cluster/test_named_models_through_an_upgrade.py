"""A named model that the last release has solved keeps its results, and goes on being solved."""

import pytest
from named_networks import VALLEY, extended, published, write_study
from open_bugs import promised
from test_upgrade import install, protocol
from test_upgrade_from_release import released  # noqa: F401

from harness.federation import split
from harness.replica import wait_until


def test_a_violation_beside_a_tripped_bay_stays_listed(program, released, tmp_path):  # noqa: F811
    tables = extended(
        VALLEY,
        bus="Bay,400,,1,0.96,",
        switch="name,from_bus,to_bus; Breaker,Vale,Bay",
        scheme="name; Intertrip",
        action="scheme,table,element,field,value; Intertrip,switch,Breaker,status,0",
    )
    with published(released, tmp_path, tables, "North,branch,North; North,scheme,Intertrip") as solution:
        before = [row["value"] for row in solution.listed("violations", "North")]
        assert before == pytest.approx([0.9326], abs=1e-3)
        install(solution.federation, solution.federation.centers["area-1"][0], program)
        after = [row["value"] for row in solution.listed("violations", "North")]
        assert after == before


def test_a_neighbour_that_states_the_tapped_reactance_goes_on_publishing(program, released, tmp_path):  # noqa: F811
    tables = extended(VALLEY, tap="name,branch,position; Tap,Tie,1", tap_step="tap,position,x_factor; Tap,1,1.1")
    federation = split(
        released, write_study(tmp_path / "study", tables, "North,branch,North"), tmp_path / "all", "--replicas", 1
    )
    model = federation.folder / "centers/area-2/model.csv"
    model.write_text(model.read_text().partition("[tap]")[0].replace(",0.03", ",0.033") + "[end]\n")
    with federation.running():
        assert federation.publish(1, federation.snapshot_files(1)).solution
        for replica in federation.replicas:
            install(federation, replica, program)
        wait_until(lambda: not any(protocol(each)["held_back_by"] for each in federation.replicas), "all are ready")
        assert federation.publish(2, federation.snapshot_files(1)).solution
        wait_until(lambda: all(protocol(each)["active"] > 8 for each in federation.replicas), "the version is active")
        publication = federation.publish(3, federation.snapshot_files(1))
        promised(publication.solution, f"the same readings now end as {publication.outcome}")
