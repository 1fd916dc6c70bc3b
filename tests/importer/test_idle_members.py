"""Members that import all their power from an outsider are solved, and no idle unit is woken where another runs."""

import pytest
from founding import submitted
from raw_records import network, raw
from studying import HEADER, done
from test_files_that_end_at_the_border import own_files


def chain(*units):
    """The outsider at bus 3 sends 87.16 MW of the 100 that bus 1 draws."""
    kinds = ["ide=2", "ide=2", "ide=3 va=5"]
    return raw(
        network(
            bus=[f"ibus={bus} baskv=230 area={bus} {rest}" for bus, rest in enumerate(kinds, 1)],
            load=["ibus=1 pl=100"],
            generator=[*(f"{unit} pb=0" for unit in units), "ibus=3 pg=100 pt=200 pb=0"],
            acline=["ibus=1 jbus=2 xpu=0.1", "ibus=1 jbus=2 ckt='2' xpu=0.1", "ibus=2 jbus=3 xpu=0.1"],
        )
    )


def outputs_mw(*results):
    return [unit["p_mw"] for area in results for unit in area["generators"]]


IDLE = "ibus=1 pg=0 pt=100", "ibus=2 pg=0 pt=300"


@pytest.mark.parametrize(
    ("units", "expected"),
    [
        (IDLE, [3.21, 9.63]),
        ([*IDLE, "ibus=2 machid='2' pg=1 pt=50"], [0, 0, 12.84]),
        ([*IDLE, "ibus=1 machid='2' pg=1 pt=50"], [0, 12.84, 0]),
        (["ibus=1 pg=0 pt=100", "ibus=2 pg=2 pt=0"], [10.84, 2]),
    ],
)
def test_idle_units_take_the_slack_if_no_other_can(program, tmp_path, units, expected):
    with own_files(program, tmp_path, dict.fromkeys(("west", "east"), chain(*units))) as centers:
        for _, watcher in centers.values():
            submitted(watcher.take("1.raw", chain(*units)))
        replicas = [replica for replica, _ in centers.values()]
        assert [replica.outcome(1)["state"] for replica in replicas] == ["published"] * 2
        found = outputs_mw(*(replica.get("/v1/solutions/1/area") for replica in replicas))
    assert found == pytest.approx(expected, abs=0.02)


def test_they_do_so_in_outages_and_studies_too(program, tmp_path):
    with own_files(program, tmp_path, dict.fromkeys(("west", "east"), chain(*IDLE))) as centers:
        for _, watcher in centers.values():
            submitted(watcher.take("1.raw", chain(*IDLE)))
        west, east = (replica for replica, _ in centers.values())
        assert [replica.outcome(1)["state"] for replica in (west, east)] == ["published"] * 2
        [key] = (each["key"] for each in west.get("/v1/solutions/1/area")["contingencies"] if each["id"] == "B1-G1")
        assert outputs_mw(east.get(f"/v1/solutions/1/area?contingency={key}")) == pytest.approx([12.84], abs=0.02)
        for absent in ([], ["east"]):
            study = done(west, snapshot=1, absent=absent, changes=HEADER + "load,B1-L1,p,104\n")["study"]
            assert outputs_mw(west.get(f"/v1/studies/{study}/area")) == pytest.approx([4.21], abs=0.02)
