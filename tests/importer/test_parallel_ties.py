"""Neighbours pair parallel ties rightly, however they name, order and switch them."""

import re

import pytest
from assessing import first_cycle_mw, neighbours, own_files
from founding import founded, own_flows, submitted
from open_bugs import open_bug, promised
from raw_records import PLAIN, changed, network, raw, rawx, record
from sample_networks import FEEDERS, pair

from harness.federation import now


def test_transformers_of_one_circuit_are_both_kept_when_written_from_opposite_ends(read):
    model = read(pair({"transformer": ["ibus=2 jbus=1 x1_2=0.1", "ibus=1 jbus=2 x1_2=0.2"]}))
    assert sorted(float(row["x_pu"]) for row in model.rows("branch")) == pytest.approx([0.1, 0.2])


@pytest.mark.parametrize(
    ("revision", "kind", "circuits", "agreed"),
    [
        (35, "acline", ["1"], ["L-2-1-1"]),
        (35, "acline", [""], ["L-2-1-"]),
        (35, "acline", ["''"], ["L-2-1-"]),
        (35, "acline", ['"a"'], ['L-2-1-"a"']),
        (35, "acline", ["''", "''"], ["L-2-1-", "L-2-1-#2"]),
        (35, "acline", ["''", "1"], ["L-2-1-", "L-2-1-1"]),
        (35, "acline", ["1", "''"], ["L-2-1-1", "L-2-1-"]),
        (35, "acline", ['"7"', '"7"'], ['L-2-1-"7"', "L-2-1-7#2"]),
        (35, "transformer", [""], ["T-2-1-1"]),
        (35, "transformer", ["'_'"], ["T-2-1-"]),
        (35, "transformer", ['"7"'], ['T-2-1-"7"']),
        (34, "acline", ["''"], ["L-2-1-1"]),
        (34, "acline", ['"7"'], ["L-2-1-7"]),
        (34, "acline", ["1", "1", "2"], ["L-2-1-1", "L-2-1-3", "L-2-1-2"]),
        ("rawx", "transformer", ["'7'", "'7'"], ["T-2-1-7", "T-2-1-1"]),
    ],
)
def test_a_tie_keeps_the_name_that_0_7_gave_it(read, revision, kind, circuits, agreed):
    reactance = "xpu" if kind == "acline" else "x1_2"
    records = [f"ibus=2 jbus=1 ckt={each} {reactance}=0.{rank}" for rank, each in enumerate(circuits, 1)]
    case = network(bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230 area=2"], generator=["ibus=1"], **{kind: records})
    content = rawx(case) if revision == "rawx" else raw(case, revision).replace(b"'_'", b"' '")

    def ties(**charter):
        return sorted(read(content, own=True, area=1, **charter).rows("tie"), key=lambda tie: float(tie["x_pu"]))

    assert [tie["boundary"] for tie in ties(boundaries=agreed)] == agreed
    assert [tie.get("former_boundary") or tie["boundary"] for tie in ties()] == agreed
    present = [tie["boundary"] for tie in ties()]
    assert [tie["boundary"] for tie in ties(boundaries=present)] == present


def with_ties(*ties):
    """They share a circuit identifier, and feed 90 MW in area 2."""
    case = changed(changed(FEEDERS, "bus", "area=2"), "load", "pl=90")
    return raw(case | {"acline": [case["acline"][0], *(record(f"ibus=1 jbus=3 {tie}") for tie in ties)]})


@pytest.mark.parametrize("more_pu", [0.002, 0.001, 0.003])
def test_one_of_two_like_ties_opens_alone(program, tmp_path, more_pu):
    def files(status):
        return {
            name: with_ties(f"xpu={0.2 + more} stat={status}", f"xpu={0.203 + more}")
            for name, more in (("west", 0), ("east", more_pu))
        }

    with own_files(program, tmp_path, files(1)) as centers:
        mw = first_cycle_mw(centers, files(0))["L-1-3-1#2"]
    assert mw == pytest.approx(90, abs=0.1), f"the other carries {mw:.0f} of 90 MW"


@pytest.mark.parametrize("x_pu", [0.1, 0.4])
def test_an_idle_line_changes_no_flow_on_its_namesakes(program, tmp_path, x_pu):
    live = "xpu=0.2", "xpu=0.3"
    with neighbours(program, tmp_path, with_ties(*live)) as centers:
        for _, watcher in centers.values():
            submitted(watcher.take("1.raw", with_ties(*live, f"xpu={x_pu} stat=0")))
        flows = own_flows(centers, 1)
    mw = [abs(flows[name][0]) for name in ("L-1-3-1", "L-1-3-1#2")]
    assert mw == pytest.approx([54, 36], abs=0.1), f"the live ties carry {mw} MW"


@pytest.mark.parametrize("in_the_west", [[], ["xpu=0.1 stat=0"]])
def test_one_owner_may_leave_an_idle_namesake_out(program, tmp_path, in_the_west):
    with neighbours(program, tmp_path, with_ties("xpu=0.3", "xpu=0.1")) as centers:
        for (_, watcher), idle in zip(centers.values(), (in_the_west, ["xpu=0.1 stat=0"]), strict=True):
            submitted(watcher.take("1.raw", with_ties("xpu=0.3", *idle)))
        outcome = centers["west"][0].outcome(1)
    assert outcome["state"] == "published", f"it is refused as {outcome.get('reason')}"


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


def test_twins_of_unlike_ratings_get_the_same_public_names_in_any_order(read):
    def points(area, *ratings):
        model = read(with_ties(*(f"xpu=0.2 rate1={mva}" for mva in ratings)), own=True, area=area)
        return dict(
            zip(ratings, (model.row("tie", name)["boundary"] for name in ("L-1-3-1", "L-1-3-1#2")), strict=True)
        )

    assert points(1, 120, 300) == points(2, 300, 120)


def test_a_tie_stays_one_when_its_namesake_goes(program, tmp_path):
    single = changed(FEEDERS, "bus", "area=2")
    (first := tmp_path / "first.raw").write_bytes(
        raw(single | {"acline": [*single["acline"], record("ibus=1 jbus=3 xpu=0.3")]})
    )
    with founded(program, tmp_path, {"west": first, "east": first}, by_area=True) as centers:
        for _, watcher in centers.values():
            submitted(watcher.take("1.raw", raw(single)))
        replica, _ = centers["west"]
        assert replica.outcome(1)["state"] == "published"
        assert len(replica.get("/v1/solutions/1/area")["ties"]) == 1, "the centers are solved apart"


@pytest.mark.parametrize("place", [0, 2])
def test_a_tie_is_paired_though_one_file_has_an_idle_namesake(program, tmp_path, place):
    single = changed(FEEDERS, "bus", "area=2")
    lines = list(single["acline"])
    lines.insert(place, record("ibus=1 jbus=3 xpu=0.1 stat=0"))
    (west := tmp_path / "west.raw").write_bytes(raw(changed(single, "load", "pl=30") | {"acline": lines}))
    (east := tmp_path / "east.raw").write_bytes(raw(changed(single, "load", "pl=30")))
    with founded(program, tmp_path, {"west": west, "east": east}, by_area=True) as centers:
        for name, (replica, _) in centers.items():
            folder, own = tmp_path / name / "FED/centers" / name, tmp_path / name / "model"
            said = program.succeed("submit", folder, "--model", own / "model.csv")
            version = re.search(r"[0-9a-f]{16}", said)[0]
            replica.submit(1, now(), (own / "snapshots/1.csv").read_bytes(), f"&model_version={version}")
        by_hand = own_flows(centers, 1)
        for file, (_, watcher) in zip((west, east), centers.values(), strict=True):
            submitted(watcher.take("2.raw", file.read_bytes()))
        for flows in (by_hand, own_flows(centers, 2)):
            assert abs(flows["L-1-3-1"][0]) == pytest.approx(30, abs=0.1)


def test_transformers_that_share_an_identifier_are_all_kept(read):
    model = read(raw(PLAIN | network(transformer=["ibus=2 jbus=4 x1_2=0.1", "ibus=2 jbus=4 x1_2=0.2"])))
    assert [model.numbers("branch", name, "x_pu") for name in ("T-2-4-1", "T-2-4-1#2")] == [[0.1], [0.2]]
