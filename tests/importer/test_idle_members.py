"""Members that import all their power from an outsider are solved, and no idle unit is woken where another runs."""

import pytest
from assessing import neighbours, own_files
from founding import own_flows, submitted
from open_bugs import promised
from raw_records import changed, network, raw, record
from sample_networks import FEEDERS, MEMBERS
from studying import HEADER, ask, done, outcome


def chain(*units):
    """The outsider at bus 3 sends 87.16 MW of the 100 that bus 1 draws."""
    kinds = ["ide=2 va=-2.4977", "ide=2", "ide=3 va=5"]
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


def first_outcome(centers, content):
    for _, watcher in centers.values():
        submitted(watcher.take("1.raw", content))
    return [replica.outcome(1) for replica, _ in centers.values()][-1]


def promise_publication(program, folder, far_deg, island_runs, far_area=2):
    """At 5.7392 degrees the outsider sends all that bus 1 draws."""
    content = raw(
        network(
            bus=[
                f"ibus=1 baskv=230 area=1 ide=2 va=-{far_deg}",
                "ibus=2 baskv=230 area=2 ide=2",
                f"ibus=3 baskv=230 area=3 ide=3 va={far_deg}",
                "ibus=4 baskv=20 area=2 ide=2",
                f"ibus=5 baskv=20 area={far_area}",
            ],
            load=["ibus=1 pl=100", "ibus=4 pl=2"],
            generator=[f"{unit} pb=0" for unit in (*IDLE, "ibus=3 pg=100 pt=200", f"ibus=4 pg=2 stat={island_runs}")],
            acline=["ibus=1 jbus=2 xpu=0.1", "ibus=2 jbus=3 xpu=0.1", "ibus=4 jbus=5 xpu=0.1"],
        )
    )
    with own_files(program, folder, dict.fromkeys(MEMBERS, content)) as centers:
        ended = first_outcome(centers, content)
    promised(ended["state"] == "published", f"it is refused as {ended['reason']}")


@pytest.mark.parametrize("far_deg", [5.7392, 5.7391])
def test_idle_members_are_solved_however_their_file_is_rounded(program, tmp_path, far_deg):
    promise_publication(program, tmp_path, far_deg, island_runs=0)


def test_they_are_solved_beside_an_island_with_its_own_unit(program, tmp_path):
    promise_publication(program, tmp_path, 5.7391, island_runs=1)


def test_that_island_may_reach_into_a_second_member(program, tmp_path):
    promise_publication(program, tmp_path, 5.7391, island_runs=1, far_area=1)


def two_islands(island_kind=2, far_area=1):
    """Beside the idle members of `chain`, an island that has a unit at 2 MW and an idle one."""
    return raw(
        network(
            bus=[
                "ibus=1 baskv=230 area=1 ide=2 va=-2.4977",
                "ibus=2 baskv=230 area=2 ide=2",
                "ibus=3 baskv=230 area=3 ide=3 va=5",
                f"ibus=4 baskv=20 area=2 ide={island_kind}",
                f"ibus=5 baskv=20 area={far_area} ide=2",
            ],
            load=["ibus=1 pl=100", "ibus=4 pl=3"],
            generator=[
                f"{unit} pb=0" for unit in (*IDLE, "ibus=3 pg=100 pt=200", "ibus=4 pg=2 pt=9", "ibus=5 pg=0 pt=9")
            ],
            acline=[
                *("ibus=1 jbus=2 xpu=0.1", "ibus=1 jbus=2 ckt='2' xpu=0.1"),
                *("ibus=2 jbus=3 xpu=0.1", "ibus=4 jbus=5 xpu=0.1"),
            ],
        )
    )


@pytest.mark.parametrize("island_kind", [2, 3])
@pytest.mark.parametrize("far_area", [1, 2])
def test_each_island_decides_whether_its_idle_units_share(program, tmp_path, island_kind, far_area):
    content = two_islands(island_kind, far_area)
    with own_files(program, tmp_path, dict.fromkeys(MEMBERS, content)) as centers:
        assert first_outcome(centers, content)["state"] == "published"
        found = outputs_mw(*(replica.get("/v1/solutions/1/area") for replica, _ in centers.values()))
    assert sorted(found) == pytest.approx([0, 3, 3.21, 9.63], abs=0.02)


@pytest.mark.parametrize(("pg_mw", "expected"), [(0, 3.21), (1, 12.84)])
def test_a_stand_in_shares_in_each_island_as_its_center_would(program, tmp_path, pg_mw, expected):
    content = two_islands()
    with own_files(program, tmp_path, dict.fromkeys(MEMBERS, content)) as centers:
        assert first_outcome(centers, content)["state"] == "published"
        west = centers["west"][0]
        study = done(west, snapshot=1, absent=["east"], changes=HEADER + f"gen,B1-G1,pg,{pg_mw}\n")["study"]
        found = outputs_mw(west.get(f"/v1/studies/{study}/area"))
    assert sorted(found) == pytest.approx([0, expected], abs=0.1)


@pytest.mark.parametrize("absent", [["east"], []])
def test_a_unit_that_starts_takes_the_slack_from_idle_ones(program, tmp_path, absent):
    content = chain(*IDLE)
    with own_files(program, tmp_path, dict.fromkeys(MEMBERS, content)) as centers:
        assert first_outcome(centers, content)["state"] == "published"
        west = centers["west"][0]
        study = done(west, snapshot=1, absent=absent, changes=HEADER + "gen,B1-G1,pg,1\n")["study"]
        [mw] = outputs_mw(west.get(f"/v1/studies/{study}/area"))
    assert mw == pytest.approx(12.84, abs=0.1), f"it makes {mw:.2f} of 12.84 MW"


def test_no_estimate_is_made_if_the_last_unit_that_produces_stops(program, tmp_path):
    """The equivalent does not show the idle units that would then share the slack."""
    content = chain("ibus=1 pg=1 pt=100", "ibus=2 pg=0 pt=300")
    with own_files(program, tmp_path, dict.fromkeys(MEMBERS, content)) as centers:
        assert first_outcome(centers, content)["state"] == "published"
        west = centers["west"][0]
        stop = HEADER + "gen,B1-G1,status,0\n"
        done(west, snapshot=1, changes=stop)
        ended = outcome(west, ask(west, snapshot=1, absent=["east"], changes=stop))
    assert (ended["state"], ended["reason"]) == ("failed", "no_equivalent")


@pytest.mark.parametrize("pg_mw", [0, 0.1])
def test_an_area_that_imports_all_its_power_is_solved(program, tmp_path, pg_mw):
    content = raw(
        network(
            bus=["ibus=1 baskv=230 ide=2 va=-5.7", "ibus=2 baskv=230 area=2 ide=3"],
            load=["ibus=1 pl=100"],
            generator=[f"ibus=1 pg={pg_mw} pt=200 pb=0", "ibus=2 pg=100 pt=900 pb=0"],
            acline=["ibus=1 jbus=2 xpu=0.1"],
        )
    )
    with own_files(program, tmp_path, {"solo": content}) as centers:
        replica, watcher = centers["solo"]
        submitted(watcher.take("1.raw", content))
        ended = replica.outcome(1)
    assert ended["state"] == "published", f"it is refused as {ended.get('reason')}"


@pytest.mark.parametrize("further", [[], ["ibus=4 pg=1 pt=2 pb=0"]])
def test_a_unit_at_zero_away_from_the_swing_bus_shares_no_slack(program, tmp_path, further):
    case = changed(changed(FEEDERS, "bus", "area=2 ide=2"), "load", "pl=90")
    case["bus"].append(record("ibus=4 baskv=230 area=2 ide=2"))
    case["acline"].append(record("ibus=3 jbus=4 xpu=0.1"))
    case["generator"] += map(record, ["ibus=3 pg=0 pt=1000 pb=0", *further])
    with neighbours(program, tmp_path, raw(case)) as centers:
        for _, watcher in centers.values():
            submitted(watcher.take("1.raw", raw(case)))
        tie_mw = abs(own_flows(centers, 1)["L-1-3-1"][0])
    assert tie_mw > 87, f"the tie carries {tie_mw:.0f} of 90 MW"
