"""A `.con` statement moves the load that is there, and all of it arrives."""

import pytest
from founding import submitted
from importing import Watcher, flows_in
from open_bugs import promised
from raw_records import network, raw
from studying import HEADER, done
from test_files_that_end_at_the_border import first_cycle_mw, with_statement
from test_lost_in_import import FEEDERS, study_of
from test_namesakes_and_mixed_loads import control, drawn_after, trigger

from harness.federation import split

MOVE = "MOVE 70 MW LOAD FROM BUS 3 TO BUS 2"


def with_loads(*loads):
    return FEEDERS | network(load=["ibus=2 pl=100", *loads])


@pytest.mark.parametrize("source_mw", [trigger(-1), control(1)])
def test_a_bus_that_feeds_in_has_no_load_to_move(program, tmp_path, source_mw):
    mw, _ = drawn_after(program, tmp_path, with_loads(f"ibus=3 pl={source_mw}"), MOVE)
    promised(mw == pytest.approx(100, abs=1.1), f"the other bus gains {mw - 100:.0f} MW")


@pytest.mark.parametrize("others", [trigger([]), control(["ibus=3 loadid='2' pl=0"])])
def test_a_load_that_is_removed_is_not_moved(program, tmp_path, others):
    mw, _ = drawn_after(program, tmp_path, with_loads("ibus=3 pl=50", *others), f"REMOVE LOAD 1 FROM BUS 3\n{MOVE}")
    promised(mw == pytest.approx(100, abs=0.1), f"the other bus gains {mw - 100:.0f} MW")


def test_an_infeed_keeps_its_reactive_power(program, tmp_path):
    assert drawn_after(program, tmp_path, with_loads("ibus=3 pl=-1 ql=5"), MOVE) == pytest.approx((100, 0), abs=0.1)


def test_a_load_that_is_removed_receives_nothing(program, tmp_path):
    case = with_loads("ibus=2 loadid='2' pl=30", "ibus=3 pl=70")
    mw, _ = drawn_after(program, tmp_path, case, f"REMOVE LOAD 2 FROM BUS 2\n{MOVE}")
    assert mw == pytest.approx(170, abs=0.1)


def test_a_move_to_a_bus_whose_loads_are_all_removed_is_refused(read, tmp_path):
    (listed := tmp_path / "list.con").write_text(f"CONTINGENCY ONE\nREMOVE LOAD 1 FROM BUS 2\n{MOVE}\nEND\nEND\n")
    model = read(raw(with_loads("ibus=3 pl=70")), own=True, outages=str(listed))
    assert model.refuses("ONE", "B2-L1"), model.said


def studied_mw(program, folder, content, statement, studies, table="load"):
    """What bus 2 draws after the outage in each study, which is the statuses that it gives in `table`."""
    with with_statement(program, folder, content, statement) as centers:
        first_cycle_mw(centers, {"solo": content})
        replica, drawn = centers["solo"][0], []
        for statuses in studies:
            changes = HEADER + "".join(f"{table},{name},status,{status}\n" for name, status in statuses.items())
            study = done(replica, snapshot=1, changes=changes)["study"]
            [outage] = replica.get(path := f"/v1/studies/{study}/area")["contingencies"]
            drawn.append(flows_in([replica.get(f"{path}?contingency={outage['key']}")])["L-1-2-1"][0])
    return drawn


@pytest.mark.parametrize("exported", [trigger(1), control(0)])
def test_moved_load_arrives_though_a_study_stops_a_load_there(program, tmp_path, exported):
    content = raw(with_loads(f"ibus=2 loadid='2' pl=100 stat={exported}", "ibus=3 pl=70"))
    [mw] = studied_mw(program, tmp_path, content, MOVE, [{"B2-L2": 0}])
    promised(mw == pytest.approx(170, abs=0.1), f"{mw - 100:.0f} of 70 MW arrive")


def test_a_move_goes_by_the_loads_that_run_in_a_study(program, tmp_path):
    content = raw(with_loads("ibus=2 loadid='2' pl=10 stat=0", "ibus=3 pl=20", "ibus=3 loadid='2' pl=30 stat=0"))
    studies = [{"B3-L2": 1}, {"B3-L1": 0}, {"B2-L1": 0, "B2-L2": 1}, {"B2-L1": 0}]
    assert studied_mw(program, tmp_path, content, MOVE, studies) == pytest.approx([150, 100, 30, 20], abs=0.1)


@pytest.mark.parametrize("exported", [trigger(1), control(0)])
def test_a_bus_gains_all_of_an_increase_though_a_study_stops_a_load_there(program, tmp_path, exported):
    content = raw(with_loads(f"ibus=2 loadid='2' pl=100 stat={exported}"))
    [mw] = studied_mw(program, tmp_path, content, "INCREASE BUS 2 LOAD BY 70 MW", [{"B2-L2": 0}])
    promised(mw == pytest.approx(170, abs=0.1), f"it gains {mw - 100:.0f} of 70 MW")


@pytest.mark.parametrize("exported", [trigger(1), control(0)])
def test_a_bus_draws_what_is_set_though_a_study_stops_a_load_there(program, tmp_path, exported):
    content = raw(with_loads(f"ibus=2 loadid='2' pl=100 stat={exported}"))
    [mw] = studied_mw(program, tmp_path, content, "SET BUS 2 LOAD TO 70 MW", [{"B2-L2": 0}])
    assert mw == pytest.approx(70, abs=0.1)


@pytest.mark.parametrize(
    ("statement", "made_mw"),
    [
        ("SET BUS 2 GENERATION TO 45 MW", [45, 45, 45, 0]),
        ("INCREASE BUS 2 GENERATION BY 30 MW", [90, 50, 100, 0]),
        ("DECREASE BUS 2 GENERATION BY 30 MW", [30, 0, 40, 0]),
        ("MOVE 15 MW GENERATION FROM BUS 1 TO BUS 2", [75, 35, 85, 0]),
        ("REMOVE MACHINE 2 FROM BUS 2\nSET BUS 2 GENERATION TO 45 MW", [45, 20, 45, 0]),
    ],
)
def test_a_change_of_generation_goes_by_the_units_that_run_in_a_study(program, tmp_path, statement, made_mw):
    """With a PMAX of 0 they share no slack. An outage of an idle unit does nothing further."""
    outputs = ["machid='1' pg=20", "machid='2' pg=40", "machid='3' pg=10 stat=0"]
    units = network(generator=[f"ibus=2 pt=0 pb=0 {each}" for each in outputs])["generator"]
    content = raw(with_loads() | {"generator": FEEDERS["generator"] + units})
    studies = [{"B2-G1": 1}, {"B2-G2": 0}, {"B2-G3": 1}, {"B2-G1": 0, "B2-G2": 0}]
    drawn = studied_mw(program, tmp_path, content, statement, studies, table="gen")
    assert [100 - mw for mw in drawn] == pytest.approx(made_mw, abs=0.1)


RISE = "INCREASE BUS 2 LOAD BY 60 MW"
RISES = [
    (["ibus=1 pl=300", "ibus=2 pl=-40 ql=-20"], RISE, (20, 10)),
    (["ibus=2 pl=0 ql=5", "ibus=2 loadid='2' pl=0"], RISE, (60, 5)),
    (["ibus=1 pl=300", "ibus=2 pl=50 ql=5 stat=0"], RISE, (0, 0)),
]


@pytest.mark.parametrize(("loads", "statements", "expected"), RISES)
def test_a_rise_from_an_infeed_from_nothing_or_of_an_idle_load(program, tmp_path, loads, statements, expected):
    case = FEEDERS | network(load=loads)
    assert drawn_after(program, tmp_path, case, statements) == pytest.approx(expected, abs=0.1)


@pytest.mark.parametrize(
    ("loads", "statements", "expected"),
    [
        (["ibus=2 pl=100", "ibus=3 pl=-1 ql=5"], MOVE, (100, 0)),
        (["ibus=2 pl=100", "ibus=3 pl=50"], f"REMOVE LOAD 1 FROM BUS 3\n{MOVE}", (100, 0)),
        (["ibus=2 pl=100", "ibus=2 loadid='2' pl=9 stat=0", "ibus=3 pl=140 ql=20"], MOVE, (170, 10)),
        (["ibus=2 pl=100 ql=30 stat=0", "ibus=3 pl=140 ql=20"], f"{MOVE}\nDECREASE BUS 2 LOAD BY 35 MW", (35, 5)),
        (["ibus=1 pl=300", "ibus=2 pl=-40 ql=-20"], "DECREASE BUS 2 LOAD BY 30 MW", (-70, -35)),
        (["ibus=2 pl=100 ql=20", "ibus=2 loadid='2' pl=40 ql=8"], "SET BUS 2 LOAD TO 70 MW", (70, 14)),
        (["ibus=2 pl=0 ql=5", "ibus=2 loadid='2' pl=0"], "SET BUS 2 LOAD TO 70 MW", (70, 5)),
        (["ibus=2 pl=100 stat=0", "ibus=3 pl=140 ql=20"], f"{MOVE}\nSET BUS 2 LOAD TO 35 MW", (35, 5)),
        *RISES,
    ],
)
def test_a_watched_list_moves_the_same(program, tmp_path, loads, statements, expected):
    (listed := tmp_path / "list.con").write_text(f"CONTINGENCY ONLY\n{statements}\nEND\nEND\n")
    (first := tmp_path / "first.raw").write_bytes(content := raw(FEEDERS | network(load=loads)))
    federation = split(program, study_of(program, tmp_path, FEEDERS), tmp_path / "federation", "--replicas", 1)
    center = federation.folder / "centers/area-1"
    with federation.running(), Watcher(program, first, center, tmp_path / "exports", "--outages", listed) as watcher:
        submitted(watcher.take("1.raw", content))
        [replica] = federation.replicas
        assert replica.outcome(1)["state"] == "published"
        [outage] = replica.get("/v1/solutions/1/area")["contingencies"]
        after = replica.get(f"/v1/solutions/1/area?contingency={outage['key']}")
    [line] = (each for each in after["branches"] if each["name"] == "L-1-2-1")
    assert (-line["p_to_mw"], -line["q_to_mvar"]) == pytest.approx(expected, abs=0.1)
