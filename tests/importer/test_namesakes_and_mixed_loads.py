"""Parallel equipment and loads of several parts give the results that the file means."""

import pytest
from founding import founded, own_flows, submitted
from importing import areas, published
from open_bugs import open_bug, promised
from raw_records import changed, network, raw, record
from test_lost_in_import import FEEDERS, study_of, violated
from test_side_effects_of_imports import STATION


def trigger(*values, bug=()):
    return pytest.param(*values, id="trigger", marks=bug)


def control(*values):
    return pytest.param(*values, id="control")


def with_ties(*ties):
    """They share a circuit identifier, and feed 90 MW in area 2."""
    case = changed(changed(FEEDERS, "bus", "area=2"), "load", "pl=90")
    return raw(case | {"acline": [case["acline"][0], *(record(f"ibus=1 jbus=3 {tie}") for tie in ties)]})


def neighbours(program, folder, content):
    (first := folder / "first.raw").write_bytes(content)
    return founded(program, folder, {"west": first, "east": first}, by_area=True)


@pytest.mark.parametrize("x_pu", [trigger(0.1), control(0.4)])
def test_an_idle_line_changes_no_flow_on_its_namesakes(program, tmp_path, x_pu):
    live = "xpu=0.2", "xpu=0.3"
    with neighbours(program, tmp_path, with_ties(*live)) as centers:
        for _, watcher in centers.values():
            submitted(watcher.take("1.raw", with_ties(*live, f"xpu={x_pu} stat=0")))
        flows = own_flows(centers, 1)
    mw = [abs(flows[name][0]) for name in ("L-1-3-1", "L-1-3-1#2")]
    promised(mw == pytest.approx([54, 36], abs=0.1), f"the live ties carry {mw} MW")


@pytest.mark.parametrize("in_the_west", [trigger([]), control(["xpu=0.1 stat=0"])])
def test_one_owner_may_leave_an_idle_namesake_out(program, tmp_path, in_the_west):
    with neighbours(program, tmp_path, with_ties("xpu=0.3", "xpu=0.1")) as centers:
        for (_, watcher), idle in zip(centers.values(), (in_the_west, ["xpu=0.1 stat=0"]), strict=True):
            submitted(watcher.take("1.raw", with_ties("xpu=0.3", *idle)))
        outcome = centers["west"][0].outcome(1)
    promised(outcome["state"] == "published", f"it is refused as {outcome.get('reason')}")


def drawn_after(program, folder, case, statement):
    """The MW and MVAr at bus 2."""
    (listed := folder / "list.con").write_text(f"CONTINGENCY ONLY\n{statement}\nEND\nEND\n")
    with published(program, study_of(program, folder, case, "--outages", listed)) as federation:
        [outage] = areas(federation)[0]["contingencies"]
        after = federation.replicas[0].get(f"/v1/solutions/1/area?contingency={outage['key']}")
    [line] = (each for each in after["branches"] if each["name"].startswith("L-1-2-1"))
    return -line["p_to_mw"], -line["q_to_mvar"]


@pytest.mark.parametrize("second_mw", [trigger(-80), control(80)])
def test_a_bus_gains_the_load_that_a_statement_names(program, tmp_path, second_mw):
    case = FEEDERS | network(load=["ibus=2 pl=100", f"ibus=2 loadid='2' pl={second_mw}"])
    mw, _ = drawn_after(program, tmp_path, case, "INCREASE BUS 2 LOAD BY 30 MW")
    gained_mw = mw - 100 - second_mw
    promised(gained_mw == pytest.approx(30, abs=0.1), f"it gains {gained_mw:.0f} MW")


@pytest.mark.parametrize("shed_mw", [trigger(300), control(100)])
def test_a_load_that_is_shed_whole_makes_no_reactive_power(program, tmp_path, shed_mw):
    mw, mvar = drawn_after(program, tmp_path, FEEDERS, f"DECREASE BUS 2 LOAD BY {shed_mw} MW")
    promised(mvar == pytest.approx(mw / 2, abs=0.1), f"it draws {mw:.0f} MW and {mvar:.0f} MVAr")


@pytest.mark.parametrize(
    ("loads", "statements", "expected"),
    [
        (["pl=100 ql=50"], "DECREASE BUS 2 LOAD BY 60 MW\nDECREASE BUS 2 LOAD BY 60 MW", (0, 0)),
        (["pl=100 ql=50"], "INCREASE BUS 2 LOAD BY 100 MW\nDECREASE BUS 2 LOAD BY 160 MW", (40, 20)),
        (["pl=-40 ql=-20"], "DECREASE BUS 2 LOAD BY 30 MW", (-70, -35)),
        (["pl=100", "loadid='2' pl=-80"], "DECREASE BUS 2 LOAD BY 30 MW", (0, 0)),
        (["pl=100", "ibus=3 pl=40 ql=10"], "MOVE 70 MW LOAD FROM BUS 3 TO BUS 2", (140, 10)),
    ],
)
def test_a_bus_sheds_no_more_than_it_draws(program, tmp_path, loads, statements, expected):
    case = FEEDERS | network(load=["ibus=1 pl=300", *(f"ibus=2 {load}" for load in loads)])
    assert drawn_after(program, tmp_path, case, statements) == pytest.approx(expected, abs=0.1)


def test_namesakes_are_paired_though_their_owners_differ_on_them(program, tmp_path):
    ties = {"west": ("xpu=0.2", "xpu=0.3", "xpu=0.1 stat=0"), "east": ("xpu=0.303", "xpu=0.202")}
    for name, own in ties.items():
        (tmp_path / f"{name}.raw").write_bytes(with_ties(*own))
    with founded(program, tmp_path, {name: tmp_path / f"{name}.raw" for name in ties}, by_area=True) as centers:
        for name, (_, watcher) in centers.items():
            submitted(watcher.take("1.raw", with_ties(*ties[name])))
        flows = own_flows(centers, 1)
    assert [abs(flows[name][0]) for name in ("L-1-3-1", "L-1-3-1#2")] == pytest.approx([36, 54], abs=0.1)


@open_bug("twin-tie-registers-a-model")
def test_one_of_two_like_ties_opens_without_a_new_model(program, tmp_path):
    with neighbours(program, tmp_path, with_ties("xpu=0.2", "xpu=0.2")) as centers:
        models = {
            submitted(centers["west"][1].take(f"{cycle}.raw", with_ties(f"xpu=0.2 stat={cycle % 2}", "xpu=0.2")))[1]
            for cycle in (1, 2)
        }
    promised(len(models) == 1, "it has registered a model")


@pytest.mark.parametrize(
    "outage",
    [trigger("switch,VL2-Sw-1-2-1"), control("branch,L-1-3-1")],
)
def test_two_like_breakers_share_a_flow_whatever_is_listed(program, tmp_path, outage):
    case = FEEDERS | STATION | network(subswd=[f"inode=1 jnode=2 swdid='{each}' type=2 rate1=65" for each in "12"])
    (listed := tmp_path / "list.csv").write_text(f"id,kind,element\nOnly,{outage}\nend,,\n")
    with published(program, study_of(program, tmp_path, case, "--outages", listed)) as federation:
        [area] = areas(federation)
    mw = [each["p_from_mw"] for each in area["branches"] if "Sw" in each["name"]]
    promised(mw == pytest.approx([50, 50], abs=0.5), f"they carry {mw} MW, and {violated(area)} is overloaded")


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


@pytest.mark.parametrize("by_admittance", [trigger(20), control(0)])
def test_a_load_drifts_without_a_new_model(program, tmp_path, by_admittance):
    case = changed(FEEDERS, "load", f"yp={by_admittance}", 0)
    (first := tmp_path / "first.raw").write_bytes(raw(case))
    with founded(program, tmp_path, {"solo": first}) as centers:
        models = {
            submitted(centers["solo"][1].take(f"{cycle}.raw", raw(changed(case, "load", f"pl=10{cycle}", 0))))[1]
            for cycle in (1, 2, 3)
        }
    promised(len(models) == 1, f"three cycles have {len(models)} models")


@pytest.mark.parametrize("rating", [900, 0], ids=["trigger", "control"])
def test_a_caution_counts_a_bus_once_across_a_rated_switch(program, tmp_path, rating):
    case = changed(changed(FEEDERS | STATION, "subswd", f"rate1={rating}"), "acline", "stat=0", 0)
    case["load"].append(record("ibus=1 pl=500"))
    case["generator"].append(record("ibus=2 pg=10 pt=20 pb=0"))
    with published(program, study_of(program, tmp_path, case)) as federation:
        [area] = areas(federation)
    [count] = (each["count"] for each in area["cautions"] if each["kind"] == "unsolved_here")
    promised(count == 1, f"it counts {count} buses")


def test_twins_of_unlike_ratings_get_the_same_public_names_in_any_order(read):
    def points(area, *ratings):
        model = read(with_ties(*(f"xpu=0.2 rate1={mva}" for mva in ratings)), own=True, area=area)
        return dict(
            zip(ratings, (model.row("tie", name)["boundary"] for name in ("L-1-3-1", "L-1-3-1#2")), strict=True)
        )

    assert points(1, 120, 300) == points(2, 300, 120)
