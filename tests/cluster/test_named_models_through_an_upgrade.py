"""A named model that the last release has solved keeps its results."""

import pytest
from named_networks import VALLEY, extended, published
from test_upgrade import install
from test_upgrade_from_release import released  # noqa: F401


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
