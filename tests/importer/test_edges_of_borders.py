"""Members whose units are all idle, taps that change a tie's impedance, and the names of ties in an older charter."""

import subprocess

import pytest
from founding import founded, submitted
from open_bugs import open_bug, promised
from raw_records import network, raw, rawx
from studying import HEADER, ask, done, outcome
from test_far_ends import loadings, pair
from test_files_that_end_at_the_border import own_files
from test_idle_members import IDLE, chain, outputs_mw

MEMBERS = "west", "east"


def cases(mark, trigger, control):
    return [pytest.param(trigger, marks=mark), control]


def first_outcome(centers, content):
    for _, watcher in centers.values():
        submitted(watcher.take("1.raw", content))
    return [replica.outcome(1) for replica, _ in centers.values()][-1]


def promise_publication(program, folder, far_deg, island_runs):
    """At 5.7392 degrees the outsider sends all that bus 1 draws."""
    content = raw(
        network(
            bus=[
                *(f"ibus={bus} baskv=230 area={bus} ide=2" for bus in (1, 2)),
                f"ibus=3 baskv=230 area=3 ide=3 va={far_deg}",
                "ibus=4 baskv=20 area=2 ide=2",
            ],
            load=["ibus=1 pl=100", "ibus=4 pl=2"],
            generator=[f"{unit} pb=0" for unit in (*IDLE, "ibus=3 pg=100 pt=200", f"ibus=4 pg=2 stat={island_runs}")],
            acline=["ibus=1 jbus=2 xpu=0.1", "ibus=2 jbus=3 xpu=0.1"],
        )
    )
    with own_files(program, folder, dict.fromkeys(MEMBERS, content)) as centers:
        ended = first_outcome(centers, content)
    promised(ended["state"] == "published", f"it is refused as {ended['reason']}")


@pytest.mark.parametrize("far_deg", [5.7392, 5.7391])
def test_idle_members_are_solved_however_their_file_is_rounded(program, tmp_path, far_deg):
    promise_publication(program, tmp_path, far_deg, island_runs=0)


@open_bug("another-island-keeps-idle-units-idle")
def test_they_are_solved_beside_an_island_with_its_own_unit(program, tmp_path):
    promise_publication(program, tmp_path, 5.7391, island_runs=1)


@pytest.mark.parametrize("absent", [["east"], []])
def test_a_unit_that_starts_takes_the_slack_from_idle_ones(program, tmp_path, absent):
    content = chain(*IDLE)
    with own_files(program, tmp_path, dict.fromkeys(MEMBERS, content)) as centers:
        assert first_outcome(centers, content)["state"] == "published"
        west = centers["west"][0]
        study = done(west, snapshot=1, absent=absent, changes=HEADER + "gen,B1-G1,pg,1\n")["study"]
        [mw] = outputs_mw(west.get(f"/v1/studies/{study}/area"))
    promised(mw == pytest.approx(12.84, abs=0.1), f"it makes {mw:.2f} of 12.84 MW")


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


def assessed(centers, exports):
    """The models that the exports took, and the last one's flows and loadings."""
    models = set()
    for cycle, export in enumerate(exports, 1):
        name = f"{cycle}{export.suffix}"
        models |= {submitted(watcher.take(name, export.read_bytes()))[1] for _, watcher in centers.values()}
        assert all(replica.outcome(cycle)["state"] == "published" for replica, _ in centers.values())
    areas = [replica.get(f"/v1/solutions/{len(exports)}/area") for replica, _ in centers.values()]
    rows = [row for area in areas for row in area["branches"] + area["ties"]]
    return models, [row[key] for row in rows for key in row if key.endswith(("_mw", "_mvar"))], loadings(*areas)


def check_one_model_each(program, folder, members, exports, slack_mva):
    """The last export is judged as on a model of its own."""
    with founded(program, folder / "kept", dict.fromkeys(members, exports[0]), by_area=True) as centers:
        models, flows, loaded = assessed(centers, exports)
    assert len(models) == len(members)
    with founded(program, folder / "fresh", dict.fromkeys(members, exports[-1]), by_area=True) as centers:
        _, fresh_flows, fresh_loaded = assessed(centers, exports[-1:])
    assert flows and flows == pytest.approx(fresh_flows, abs=slack_mva)
    assert loaded and loaded == pytest.approx(fresh_loaded, rel=1e-4)


@pytest.mark.parametrize("members", [["solo"], MEMBERS], ids=len)
@pytest.mark.parametrize("ratio", ["windv2", "windv1"])
def test_a_raw_ties_ratio_needs_no_model(program, tmp_path, ratio, members):
    files = [tmp_path / f"{each}.raw" for each in (1.01, 1.05)]
    for file in files:
        file.write_bytes(pair({"transformer": [f"ibus=2 jbus=1 x1_2=0.1 wdg1rate1=5 {ratio}={file.stem}"]}))
    check_one_model_each(program, tmp_path, members, files, 1e-4)


WRITE_ZONES = """
import sys, pandapower as pp
for position in (1, 9):
    net = pp.create_empty_network()
    pp.create_buses(net, 2, [380, 110], zone=[1, 2])
    pp.create_ext_grid(net, 0)
    pp.create_load(net, 1, 350)
    pp.create_gen(net, 1, 10, min_p_mw=0, max_p_mw=20)
    tap = dict(tap_side="lv", tap_neutral=0, tap_step_percent=1.25, tap_pos=position, tap_changer_type="Ratio")
    pp.create_transformer_from_parameters(net, 0, 1, 300, 380, 110, 0.3, 14, 100, 0.1, **tap)
    pp.runpp(net, numba=False)
    pp.to_json(net, f"{sys.argv[1]}/{position}.json")
"""


@pytest.mark.parametrize("members", [["solo"], MEMBERS], ids=len)
def test_a_pandapower_ties_tap_needs_no_model(program, tmp_path, members):
    subprocess.run([program.importers_python, "-c", WRITE_ZONES, tmp_path], check=True)
    # An outsider's shunt stays that of the first position, which is up to a fifth of its 0.15 MVA off.
    slack_mva = 1e-4 if members == MEMBERS else 0.03
    check_one_model_each(program, tmp_path, members, [tmp_path / f"{position}.json" for position in (1, 9)], slack_mva)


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
