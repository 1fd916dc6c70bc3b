"""A switch's rating is judged, and changes nothing else."""

from math import inf, sqrt

import pytest
import raw_case
from assessing import assessed_with, assessment, imported_area, mvar_at, study_of, violated
from cgmes_case import packed, valley
from founding import submitted
from importing import Watcher, areas, imported, published
from named_networks import write_study
from raw_records import SPLIT, changed, network, raw, record
from sample_networks import COUPLER, FEEDERS, STATION, replaced, ucte

from harness.federation import split


def test_a_coupler_above_its_rating_is_a_violation(program, tmp_path):
    """It is rated at 500 A, and alone feeds 400 MW at 400 kV."""
    with imported(program, tmp_path / "town.uct", ucte().partition(b"##R")[0]) as federation:
        (area,) = areas(federation)
    assert area["lost_load_mw"] == 0 and max(bus["vm_pu"] for bus in area["buses"]) < 1.1
    assert COUPLER in str(area["violations"]), "577 A are no violation"


def two_busbars():
    """Each has a line and a unit. The units are one plant, and so hold the first one's setpoint."""
    case = valley().place("Glade", beside="Glen").switch("Coupler", "Glen", "Glade").line("Third", "Peak", "Glade")
    case.unit("Gas", "Glen", 20).control("Gas", "Gas-1", 400).unit("Oil", "Glade", 20).control("Oil", "Oil-1", 408)
    return case.load("Mill", "Glade", 140).load("Town", "Glen", 200, 50)


def test_a_rating_changes_no_flow_and_is_judged_after_outages(program, tmp_path):
    found = []
    for name, case in (
        ("plain", two_busbars()),
        ("rated", two_busbars().limit("Coupler", 100, quantity="ActivePower")),
    ):
        with imported(program, tmp_path / f"{name}.zip", packed(case.files()), "--areas", 1) as federation:
            found.append(assessment(federation.replicas[0], 1, must_solve_all=False))
            (area,) = areas(federation)
    assert {key: found[1][key] for key in found[0]} == pytest.approx(found[0], abs=0.02)
    outages = {each["key"]: each["id"] for each in area["contingencies"]}
    assert [outages[each["contingency"]] for each in area["no_solution"]] == ["Upper to breakers"]
    overloads = {outages.get(each["contingency"]): (each["name"], each["value"]) for each in area["violations"]}
    assert overloads == {"Third": ("Coupler", pytest.approx(120, abs=0.5))}


def test_a_rating_changes_no_outage(read):
    plain = read(raw(SPLIT), own=True, faults=(faults := ["busbar", "switch"]))
    rated = SPLIT | {"subswd": [row | {"rate1": "100", "rate2": "150"} for row in SPLIT["subswd"]]}
    model = read(raw(rated), own=True, faults=faults, outage_rating=2)
    assert "to breakers" in plain.outages and model.outages == plain.outages
    amperes = {("from", "A", inf): 100e3 / 230 / sqrt(3), ("from", "A", 600): 150e3 / 230 / sqrt(3)}
    assert [model.limits(row["name"]) for row in plain.rows("switch")] == [pytest.approx(amperes)] * 4


def test_a_switch_between_two_areas_keeps_its_rating(read):
    case = changed(changed(SPLIT, "subswd", "rate1=100"), "bus", "area=2", row=2)
    assert read(raw(case)).limits("VL2-Sw-1-4-1")["to", "A", inf] == pytest.approx(100e3 / 230 / sqrt(3))


def test_a_rated_switch_that_an_unrated_one_bypasses_is_named(read):
    assert read(two_busbars().switch("Spare", "Glen", "Glade").limit("Coupler", 100)).lists("bypass", "Coupler")


@pytest.mark.parametrize(
    "outage",
    ["switch,VL2-Sw-1-2-1", "branch,L-1-3-1"],
)
def test_two_like_breakers_share_a_flow_whatever_is_listed(program, tmp_path, outage):
    case = FEEDERS | STATION | network(subswd=[f"inode=1 jnode=2 swdid='{each}' type=2 rate1=65" for each in "12"])
    (listed := tmp_path / "list.csv").write_text(f"id,kind,element\nOnly,{outage}\nend,,\n")
    with published(program, study_of(program, tmp_path, case, "--outages", listed)) as federation:
        [area] = areas(federation)
    mw = [each["p_from_mw"] for each in area["branches"] if "Sw" in each["name"]]
    assert mw == pytest.approx([50, 50], abs=0.5), f"they carry {mw} MW, and {violated(area)} is overloaded"


@pytest.mark.parametrize("mw", [5, 0.5, 0.05])
def test_they_do_so_in_a_small_network_too(program, tmp_path, mw):
    case = FEEDERS | STATION | network(subswd=[f"inode=1 jnode=2 swdid='{each}' type=2 rate1=65" for each in "12"])
    case = changed(changed(case, "load", f"pl={mw} ql=0", 0), "generator", f"pg={mw}")
    (listed := tmp_path / "list.csv").write_text("id,kind,element\nOnly,switch,VL2-Sw-1-2-1\nend,,\n")
    with published(program, study_of(program, tmp_path, case, "--outages", listed)) as federation:
        [area] = areas(federation)
    assert [each["p_from_mw"] for each in area["branches"] if "Sw" in each["name"]] == pytest.approx(
        [mw / 2] * 2, rel=1e-3
    )


@pytest.mark.parametrize("rating", [900, 0], ids=["trigger", "control"])
def test_a_caution_counts_a_bus_once_across_a_rated_switch(program, tmp_path, rating):
    case = changed(changed(FEEDERS | STATION, "subswd", f"rate1={rating}"), "acline", "stat=0", 0)
    case["load"].append(record("ibus=1 pl=500"))
    case["generator"].append(record("ibus=2 pg=10 pt=20 pb=0"))
    with published(program, study_of(program, tmp_path, case)) as federation:
        [area] = areas(federation)
    [count] = (each["count"] for each in area["cautions"] if each["kind"] == "unsolved_here")
    assert count == 1, f"it counts {count} buses"


def test_an_unrated_switch_that_is_listed_keeps_its_whole_flow(program, tmp_path):
    switches = [
        f"inode={one} jnode={other} type=2 rate1={mva}" for one, other, mva in ((1, 2, 0), (1, 3, 65), (3, 2, 65))
    ]
    case = FEEDERS | STATION | network(subnode=[f"inode={node} ibus=2" for node in "123"], subswd=switches)
    (listed := tmp_path / "list.csv").write_text("id,kind,element\nOnly,switch,VL2-Sw-1-2-1\nend,,\n")
    with published(program, study_of(program, tmp_path, case, "--outages", listed)) as federation:
        [area] = areas(federation)
    mw = [each["p_from_mw"] for each in area["branches"] if "Sw" in each["name"]]
    assert mw == pytest.approx([0, 0], abs=0.01)


def test_a_low_voltage_is_listed_once_across_a_rated_switch(program, tmp_path):
    with imported(program, tmp_path / "case.raw", raw(changed(FEEDERS, "bus", "nvlo=0.99", 1) | STATION)) as federation:
        [area] = areas(federation)
    assert violated(area)
    assert len(violated(area)) == 1, f"it is listed for {violated(area)}"


def test_units_do_not_fight_across_a_switch_that_gains_a_rating(program, tmp_path):
    case = changed(FEEDERS | STATION, "bus", "ide=2", 1)
    case["generator"] += [record(f"ibus=2 machid='{unit}' pg=20 pb=0 qt=200 qb=-200 vs=1.00{unit}") for unit in "12"]
    case["subterm"] += [record(f"ibus=2 inode={unit} type='M' eqid='{unit}'") for unit in "12"]
    (first := tmp_path / "first.raw").write_bytes(raw(changed(case, "subswd", "rate1=0")))
    program.succeed("import", first, tmp_path / "study")
    program.succeed("import", first, tmp_path / "own", "--own")
    federation = split(program, tmp_path / "study", tmp_path / "federation", "--replicas", 1)
    center, listed = federation.folder / "centers/area-1", tmp_path / "own/contingencies.csv"
    with federation.running(), Watcher(program, first, center, tmp_path / "exports", "--outages", listed) as watcher:
        mvar = []
        for cycle, export in enumerate((first.read_bytes(), raw(case)), 1):
            submitted(watcher.take(f"{cycle}.raw", export))
            assert federation.replicas[0].outcome(cycle)["state"] == "published"
            mvar.append(mvar_at(areas(federation, cycle)[0], "B2-G1"))
    assert mvar[1] == pytest.approx(mvar[0], abs=0.5), f"the rating moves a unit's MVAr: {mvar}"


def test_a_dark_bus_counts_once_across_a_rated_switch(program, tmp_path):
    area = assessed_with(program, tmp_path, FEEDERS | STATION, "OPEN LINE FROM BUS 1 TO BUS 2")
    assert [row["dark_buses"] for row in area["losses"]] == [1]


@pytest.mark.parametrize("mw", [0.01, 0.6, 5])
def test_a_small_loop_of_rated_switches_is_verified(program, tmp_path, mw):
    switches = [f"inode={one} jnode={other} type=2 rate1=65" for one, other in ("12", "13", "32")]
    case = FEEDERS | STATION | network(subnode=[f"inode={node} ibus=2" for node in "123"], subswd=switches)
    case = changed(changed(case, "load", f"pl={mw} ql=0", 0), "generator", f"pg={mw}")
    (listed := tmp_path / "list.csv").write_text("id,kind,element\nOnly,switch,VL2-Sw-1-2-1\nend,,\n")
    with published(program, study_of(program, tmp_path, case, "--outages", listed)) as federation:
        verified = program.run("verify", "--config", federation.folder / "centers/area-1/replica-0.toml", 1)
    assert verified.returncode == 0, verified.stderr


def test_a_switching_device_has_its_rating_set(program, tmp_path):
    last_unit = "200,0,0,1,1.0\r\n0 / END OF DATA\r\n"
    text = replaced(raw_case.raw(36), last_unit, f"{last_unit}'SMALL',1{',0' * 11}\r\n")
    text = replaced(text, "0.0001,' '", "0.0001,'SMALL'")
    said, area = imported_area(program, tmp_path, "case.raw", text.encode())
    overloaded = {violation["name"] for violation in area["violations"]}
    assert "L-2-3-@1" in overloaded or "2-3-@1" in said, "its overload is not listed, and nothing names it"


@pytest.mark.parametrize(
    ("switches", "outages", "expected_mw"),
    [
        (["1 2 65", "1 3 0", "3 2 65"], ["1-3", "3-2"], [50, 50]),
        (["1 2 65", "1 3 65", "3 2 65"], ["1-2"], [66.7, 33.3, 33.3]),
        (["1 2 65", "1 3 65", "3 2 65"], ["1-3"], [66.7, 33.3, 33.3]),
        (["1 2 0", "1 3 65", "3 2 65"], ["1-2"], [0, 0]),
    ],
)
def test_listed_switches_leave_a_loops_flows_alone(program, tmp_path, switches, outages, expected_mw):
    """A switch has its nodes and its rating."""
    records = ["inode={} jnode={} type=2 rate1={}".format(*each.split()) for each in switches]
    case = FEEDERS | STATION | network(subnode=[f"inode={node} ibus=2" for node in "123"], subswd=records)
    rows = "".join(f"{each},switch,VL2-Sw-{each}-1\n" for each in outages)
    (listed := tmp_path / "list.csv").write_text(f"id,kind,element\n{rows}end,,\n")
    with published(program, study_of(program, tmp_path, case, "--outages", listed)) as federation:
        [area] = areas(federation)
    mw = [each["p_from_mw"] for each in area["branches"] if "Sw" in each["name"]]
    assert mw == pytest.approx(expected_mw, abs=0.5)


def test_no_border_parts_a_rated_switch(program, tmp_path):
    tables = {
        "bus": "name,base_kv,reference; Hill,380,1; Left,380,; Gauge,380,; Right,380,",
        "branch": "name,from_bus,to_bus,x_pu,rate_a_mva; Line,Hill,Left,0.02,; Coupler,Left,Gauge,0,200",
        "switch": "name,from_bus,to_bus; Coupler,Gauge,Right",
        "gen": "name,bus,pg_mw,pmax_mw; Main,Hill,0,900; One,Left,100,200; Other,Right,100,200",
        "load": "name,bus,p_mw,q_mvar; Town,Left,200,500",
    }
    study = write_study(tmp_path / "study", tables, "Line,branch,Line")
    assert program.run("split", study, tmp_path / "three", "--areas", 3).returncode == 2
    with published(program, study, "--areas", 2) as federation:
        mvar = {unit["name"]: unit["q_mvar"] for area in areas(federation) for unit in area["generators"]}
    assert mvar["One"] == pytest.approx(mvar["Other"], abs=0.1)
