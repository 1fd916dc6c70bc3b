"""A `.con` statement changes the load or generation that is there, in whatever state."""

import pytest
import raw_records
from assessing import after_outages, assessed_with, first_cycle_mw, own_files, study_of, violated
from founding import submitted
from importing import Watcher, areas, flows_in, published
from raw_records import changed, network, raw, record
from sample_networks import FEEDERS, MOVE_ALL
from studying import HEADER, done

from harness.federation import split


def with_statement(program, folder, content, statement):
    (listed := folder / "list.con").write_text(f"CONTINGENCY ONLY\n{statement}\nEND\nEND\n")
    return own_files(program, folder, {"solo": content}, "--outages", listed)


@pytest.mark.parametrize("now_mw", [100, 130])
def test_a_statement_sheds_its_own_amount_of_a_load_that_has_grown(program, tmp_path, now_mw):
    content = raw(changed(FEEDERS, "load", f"pl={now_mw} ql=0", 0))
    with with_statement(program, tmp_path, content, "DECREASE BUS 2 LOAD BY 120 MW") as centers:
        first_cycle_mw(centers, {"solo": content})
        replica = centers["solo"][0]
        study = done(replica, snapshot=1, changes=HEADER + "load,B2-L1,p,300\n")["study"]
        [outage] = replica.get(path := f"/v1/studies/{study}/area")["contingencies"]
        mw, _ = flows_in([replica.get(f"{path}?contingency={outage['key']}")])["L-1-2-1"]
    assert mw == pytest.approx(180, abs=0.1), f"it sheds {300 - mw:.0f} MW"


@pytest.mark.parametrize("moved_mw", [150, 50])
def test_a_moved_load_drifts_without_a_new_model(program, tmp_path, moved_mw):
    def drawing(mw):
        return raw(changed(FEEDERS, "load", f"pl={mw} ql=0", 0))

    with with_statement(program, tmp_path, drawing(100), f"MOVE {moved_mw} MW LOAD FROM BUS 2 TO BUS 3") as centers:
        models = {submitted(centers["solo"][1].take(f"{cycle}.raw", drawing(100 + cycle)))[1] for cycle in (1, 2, 3)}
    assert len(models) == 1, f"three cycles have {len(models)} models"


def drawn_after(program, folder, case, statement):
    """The MW and MVAr at bus 2."""
    (listed := folder / "list.con").write_text(f"CONTINGENCY ONLY\n{statement}\nEND\nEND\n")
    with published(program, study_of(program, folder, case, "--outages", listed)) as federation:
        [outage] = areas(federation)[0]["contingencies"]
        after = federation.replicas[0].get(f"/v1/solutions/1/area?contingency={outage['key']}")
    [line] = (each for each in after["branches"] if each["name"].startswith("L-1-2-1"))
    return -line["p_to_mw"], -line["q_to_mvar"]


@pytest.mark.parametrize("source_mw", [0, 1])
def test_a_bus_that_draws_nothing_has_no_load_to_move(program, tmp_path, source_mw):
    case = changed(FEEDERS, "load", f"pl={source_mw}")
    mw, _ = drawn_after(program, tmp_path, case, "MOVE 70 MW LOAD FROM BUS 3 TO BUS 2")
    assert mw == pytest.approx(100 + source_mw, abs=0.1), f"the other bus gains {mw - 100:.0f} MW"


def test_load_is_moved_as_each_state_has_it(program, tmp_path):
    loads = ["ibus=2 pl=40 ql=4", "ibus=2 loadid='2' pl=10", "ibus=3 pl=10"]
    content = raw(FEEDERS | network(load=loads))
    with with_statement(program, tmp_path, content, "MOVE 80 MW LOAD FROM BUS 2 TO BUS 3") as centers:
        first_cycle_mw(centers, {"solo": content})
        replica = centers["solo"][0]
        for second_mw, expected in ((0, [0, 0, 50, 4]), (120, [80, 2, 90, 2])):
            study = done(replica, snapshot=1, changes=f"{HEADER}load,B2-L2,p,{second_mw}\n")["study"]
            [outage] = replica.get(path := f"/v1/studies/{study}/area")["contingencies"]
            lines = {each["name"]: each for each in replica.get(f"{path}?contingency={outage['key']}")["branches"]}
            drawn = [-lines[name][part] for name in ("L-1-2-1", "L-1-3-1") for part in ("p_to_mw", "q_to_mvar")]
            assert drawn == pytest.approx(expected, abs=0.1)


BAY = network(
    sub=["isub=1 name='VALE'"],
    subnode=["inode=1 ibus=2", "inode=2 ibus=2"],
    subswd=["inode=1 jnode=2 type=2 stat=0"],
    subterm=[
        "ibus=2 inode=1 type='B' jbus=1 eqid='1'",
        "ibus=2 inode=1 type='L' eqid='1'",
        "ibus=2 inode=2 type='L' eqid='2'",
    ],
)
"""The second load of bus 2 is behind an open breaker."""


@pytest.mark.parametrize("status", [1, 0])
@pytest.mark.parametrize(
    ("statement", "expected_mw"),
    [
        ("MOVE 70 MW LOAD FROM BUS 3 TO BUS 2", 170),
        ("MOVE 70 MW LOAD FROM BUS 2 TO BUS 3", 30),
        ("MOVE 100 PERCENT LOAD FROM BUS 3 TO BUS 2", 170),
        ("MOVE 40 PERCENT LOAD FROM BUS 2 TO BUS 3", 60),
        ("INCREASE BUS 2 LOAD BY 70 MW", 170),
        ("SET BUS 2 LOAD TO 70 MW", 70),
    ],
)
def test_a_load_behind_an_open_breaker_bears_no_part(program, tmp_path, status, statement, expected_mw):
    loads = network(load=["ibus=2 pl=100", f"ibus=2 loadid='2' pl=100 stat={status}", "ibus=3 pl=70"])
    mw, _ = drawn_after(program, tmp_path, FEEDERS | loads | BAY, statement)
    assert mw == pytest.approx(expected_mw, abs=0.1)


def test_an_idle_load_receives_where_the_only_running_one_is_cut_off(program, tmp_path):
    loads = network(load=["ibus=2 pl=100 stat=0", "ibus=2 loadid='2' pl=100", "ibus=3 pl=70"])
    mw, _ = drawn_after(program, tmp_path, FEEDERS | loads | BAY, "MOVE 70 MW LOAD FROM BUS 3 TO BUS 2")
    assert mw == pytest.approx(70, abs=0.1)


def test_a_unit_behind_an_open_breaker_bears_no_part(program, tmp_path):
    case = FEEDERS | network(load=["ibus=2 pl=100", "ibus=2 loadid='2' stat=0"]) | BAY
    units = network(generator=["ibus=2 machid='1' pg=20 pt=0 pb=0", "ibus=2 machid='2' pg=20 pt=100 pb=0"])
    terminals = network(subterm=[f"ibus=2 inode={node} type='M' eqid='{node}'" for node in "12"])
    case |= {table: case[table] + rows for table, rows in (units | terminals).items()}
    mw, _ = drawn_after(program, tmp_path, case, "INCREASE BUS 2 GENERATION BY 30 MW")
    assert mw == pytest.approx(50, abs=0.1)


def test_a_plant_that_is_set_to_zero_passes_its_minimum(program, tmp_path):
    case = changed(FEEDERS, "acline", "rate1=90", 0)
    case["generator"].append(raw_records.record("ibus=2 pg=90 pt=100 pb=80"))
    area = assessed_with(program, tmp_path, case, "SET BUS 2 GENERATION TO 0 MW")
    assert "L-1-2-1" in violated(area), "the line that takes over is not overloaded"


def test_a_moved_load_takes_its_reactive_power_along(program, tmp_path):
    assert "B3" in violated(assessed_with(program, tmp_path, FEEDERS, MOVE_ALL)), "the low voltage is not listed"


def test_a_load_that_is_moved_off_a_dark_bus_is_not_lost(program, tmp_path):
    area = assessed_with(program, tmp_path, FEEDERS, f"OPEN LINE FROM BUS 1 TO BUS 2\n{MOVE_ALL}")
    assert all(row["lost_load_mw"] < 0.01 for row in area["losses"]), f"the losses are {area['losses']}"


def test_a_unit_that_an_outage_starts_takes_the_whole_change(program, tmp_path):
    """The line is overloaded if the unit makes 300 MW, and not with half of that."""
    case = changed(FEEDERS, "acline", "rate1=150", 0)
    case["generator"] += [raw_records.record(f"ibus=2 machid='{unit}' stat=0 pt=400 pb=0") for unit in "12"]
    case = changed(case, "generator", "pb=-2000", 0)
    area = assessed_with(program, tmp_path, case, "ADD MACHINE 1 TO BUS 2\nSET BUS 2 GENERATION TO 300 MW")
    assert any(row["contingency"] for row in area["violations"]), "the overload is not listed"


def test_a_statement_takes_a_plant_below_its_pmin(program, tmp_path):
    changes = {"BY 100 PERCENT": 0, "BY 50 PERCENT": 150, "BY 300 MW": 0, "BY 400 MW": 0, "BY 50 MW": 250}
    outages = ["SET BUS 3 GENERATION TO 0 MW", *(f"DECREASE BUS 3 GENERATION {change}" for change in changes)]
    _, *states = after_outages(program, tmp_path, outages)
    assert [state["generators"][1]["p_mw"] for state in states] == pytest.approx([0, *changes.values()])


def test_a_load_that_is_moved_keeps_its_mvar_and_is_not_lost(program, tmp_path):
    outages = [f"OPEN LINE FROM BUS 1 TO BUS 2\nMOVE {mw} MW LOAD FROM BUS 2 TO BUS 3" for mw in (100, 60)]
    base, *states = after_outages(program, tmp_path, outages)
    for state, mw in zip(states, (100, 60), strict=True):
        lines_mvar = sum(each["q_to_mvar"] for each in state["branches"] if each["to_name"] == "B3")
        assert state["generators"][1]["q_mvar"] - lines_mvar == pytest.approx(mw / 2, abs=0.1)
        assert state["lost_load_mw"] == pytest.approx(100 - mw)
    assert sum(row["lost_load_mw"] for row in base["losses"]) == pytest.approx(40)


MOVE = "MOVE 70 MW LOAD FROM BUS 3 TO BUS 2"


def with_loads(*loads):
    return FEEDERS | network(load=["ibus=2 pl=100", *loads])


@pytest.mark.parametrize("source_mw", [-1, 1])
def test_a_bus_that_feeds_in_has_no_load_to_move(program, tmp_path, source_mw):
    mw, _ = drawn_after(program, tmp_path, with_loads(f"ibus=3 pl={source_mw}"), MOVE)
    assert mw == pytest.approx(100, abs=1.1), f"the other bus gains {mw - 100:.0f} MW"


@pytest.mark.parametrize("others", [[], ["ibus=3 loadid='2' pl=0"]])
def test_a_load_that_is_removed_is_not_moved(program, tmp_path, others):
    mw, _ = drawn_after(program, tmp_path, with_loads("ibus=3 pl=50", *others), f"REMOVE LOAD 1 FROM BUS 3\n{MOVE}")
    assert mw == pytest.approx(100, abs=0.1), f"the other bus gains {mw - 100:.0f} MW"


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


@pytest.mark.parametrize("exported", [1, 0])
def test_moved_load_arrives_though_a_study_stops_a_load_there(program, tmp_path, exported):
    content = raw(with_loads(f"ibus=2 loadid='2' pl=100 stat={exported}", "ibus=3 pl=70"))
    [mw] = studied_mw(program, tmp_path, content, MOVE, [{"B2-L2": 0}])
    assert mw == pytest.approx(170, abs=0.1), f"{mw - 100:.0f} of 70 MW arrive"


def test_a_move_goes_by_the_loads_that_run_in_a_study(program, tmp_path):
    content = raw(with_loads("ibus=2 loadid='2' pl=10 stat=0", "ibus=3 pl=20", "ibus=3 loadid='2' pl=30 stat=0"))
    studies = [{"B3-L2": 1}, {"B3-L1": 0}, {"B2-L1": 0, "B2-L2": 1}, {"B2-L1": 0}]
    assert studied_mw(program, tmp_path, content, MOVE, studies) == pytest.approx([150, 100, 30, 20], abs=0.1)


@pytest.mark.parametrize("exported", [1, 0])
def test_a_bus_gains_all_of_an_increase_though_a_study_stops_a_load_there(program, tmp_path, exported):
    content = raw(with_loads(f"ibus=2 loadid='2' pl=100 stat={exported}"))
    [mw] = studied_mw(program, tmp_path, content, "INCREASE BUS 2 LOAD BY 70 MW", [{"B2-L2": 0}])
    assert mw == pytest.approx(170, abs=0.1), f"it gains {mw - 100:.0f} of 70 MW"


@pytest.mark.parametrize("exported", [1, 0])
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


@pytest.mark.parametrize("second_mw", [-80, 80])
def test_a_bus_gains_the_load_that_a_statement_names(program, tmp_path, second_mw):
    case = FEEDERS | network(load=["ibus=2 pl=100", f"ibus=2 loadid='2' pl={second_mw}"])
    mw, _ = drawn_after(program, tmp_path, case, "INCREASE BUS 2 LOAD BY 30 MW")
    gained_mw = mw - 100 - second_mw
    assert gained_mw == pytest.approx(30, abs=0.1), f"it gains {gained_mw:.0f} MW"


@pytest.mark.parametrize("shed_mw", [300, 100])
def test_a_load_that_is_shed_whole_makes_no_reactive_power(program, tmp_path, shed_mw):
    mw, mvar = drawn_after(program, tmp_path, FEEDERS, f"DECREASE BUS 2 LOAD BY {shed_mw} MW")
    assert mvar == pytest.approx(mw / 2, abs=0.1), f"it draws {mw:.0f} MW and {mvar:.0f} MVAr"


@pytest.mark.parametrize(
    ("loads", "statements", "expected"),
    [
        (["pl=100 ql=50"], "DECREASE BUS 2 LOAD BY 60 MW\nDECREASE BUS 2 LOAD BY 60 MW", (0, 0)),
        (["pl=100 ql=50"], "INCREASE BUS 2 LOAD BY 100 MW\nDECREASE BUS 2 LOAD BY 160 MW", (40, 20)),
        (["pl=-40 ql=-20"], "DECREASE BUS 2 LOAD BY 30 MW", (-70, -35)),
        (["pl=100", "loadid='2' pl=-80"], "DECREASE BUS 2 LOAD BY 130 MW", (-80, 0)),
        (["pl=100", "ibus=3 pl=40 ql=10"], "MOVE 70 MW LOAD FROM BUS 3 TO BUS 2", (140, 10)),
    ],
)
def test_a_bus_sheds_no_more_than_it_draws(program, tmp_path, loads, statements, expected):
    case = FEEDERS | network(load=["ibus=1 pl=300", *(f"ibus=2 {load}" for load in loads)])
    assert drawn_after(program, tmp_path, case, statements) == pytest.approx(expected, abs=0.1)


def test_a_load_beside_a_solar_plant_behind_an_open_breaker_bears_no_part(program, tmp_path):
    case = FEEDERS | network(load=["ibus=2 pl=100", "ibus=2 loadid='2' pl=100"]) | BAY
    plant = network(
        generator=["ibus=2 machid='1' pg=20 pt=20 pb=20 qt=0 qb=0"], subterm=["ibus=2 inode=2 type='M' eqid='1'"]
    )
    case |= {table: case[table] + rows for table, rows in plant.items()}
    mw, _ = drawn_after(program, tmp_path, case, "INCREASE BUS 2 LOAD BY 70 MW")
    assert mw == pytest.approx(170, abs=0.1)


def test_two_changes_of_a_plant_add_up(program, tmp_path):
    case = changed(FEEDERS, "acline", "rate1=100", 0)
    case["generator"].append(record("ibus=2 pg=90 pt=100 pb=80"))
    area = assessed_with(program, tmp_path, case, "\n".join(f"DECREASE BUS 2 GENERATION BY {mw} MW" for mw in (60, 30)))
    assert "L-1-2-1" in violated(area), "the line that takes over is not overloaded"


def test_a_statement_takes_a_plant_above_its_pmax(program, tmp_path):
    case = changed(FEEDERS, "acline", "rate1=100", 0)
    case["generator"].append(record("ibus=2 pg=90 pt=100 pb=80"))
    case["load"].append(record("ibus=1 pl=500"))
    assert "L-1-2-1" in violated(assessed_with(program, tmp_path, case, "INCREASE BUS 2 GENERATION BY 200 MW"))


MIXED = ["ibus=1 pl=300", "ibus=2 pl=50 ql=20", "ibus=2 loadid='PV' pl=-45", "ibus=3 pl=70"]


@pytest.mark.parametrize(
    ("statement", "expected", "lost_mw"),
    [
        ("DECREASE BUS 2 LOAD BY 4 MW", (1, 18.4), 4),
        ("INCREASE BUS 2 LOAD BY 40 MW", (45, 36), 0),
        ("SET BUS 2 LOAD TO 15 MW", (15, 24), 0),
        ("MOVE 10 MW LOAD FROM BUS 2 TO BUS 3", (-5, 16), 0),
        ("MOVE 50 PERCENT LOAD FROM BUS 2 TO BUS 3", (-20, 10), 0),
    ],
)
def test_an_infeed_that_hides_a_load_bears_no_part(program, tmp_path, statement, expected, lost_mw):
    case = FEEDERS | network(load=MIXED)
    for folder in ("flows", "losses"):
        (tmp_path / folder).mkdir()
    assert drawn_after(program, tmp_path / "flows", case, statement) == pytest.approx(expected, abs=0.1)
    losses = assessed_with(program, tmp_path / "losses", case, statement)["losses"]
    assert sum(row["lost_load_mw"] + row["lost_generation_mw"] for row in losses) == pytest.approx(lost_mw)


def test_load_that_is_moved_to_an_infeed_is_not_lost(program, tmp_path):
    case = FEEDERS | network(load=["ibus=1 pl=300", "ibus=2 pl=-45", "ibus=3 pl=70"])
    assert not assessed_with(program, tmp_path, case, MOVE)["losses"]


@pytest.mark.parametrize(("status", "expected"), [(1, [0, 60]), (0, [20, 0])])
def test_a_move_of_generation_delivers_what_it_takes(program, tmp_path, status, expected):
    units = network(generator=["ibus=2 pg=20 pt=0 pb=0", f"ibus=3 pg=40 pt=0 pb=0 stat={status}"])["generator"]
    (listed := tmp_path / "list.con").write_text(
        "CONTINGENCY ONE\nMOVE 80 MW GENERATION FROM BUS 2 TO BUS 3\nEND\nEND\n"
    )
    case = FEEDERS | {"generator": FEEDERS["generator"] + units}
    with published(program, study_of(program, tmp_path, case, "--outages", listed)) as federation:
        [area] = areas(federation)
        after = federation.replicas[0].get(f"/v1/solutions/1/area?contingency={area['contingencies'][0]['key']}")
    assert [unit["p_mw"] for unit in after["generators"][1:]] == pytest.approx(expected)
    assert not area["losses"]
