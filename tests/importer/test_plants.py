"""Plants keep the ranges, shares and outputs that their files state."""

import json
import subprocess
from dataclasses import replace

import pytest
from assessing import assert_studies_equal_exports, mvar_at, powers, studied, studied_with, study_of
from cgmes_case import packed, valley
from founding import founded, own_flows, submitted
from importing import areas, imported, published
from raw_records import changed, network, raw
from sample_networks import STATION
from studying import HEADER

from harness.case import read_case
from harness.replica import PATIENCE_S

WIND_PARK = """import sys, pandapower as pp
net = pp.create_empty_network()
pp.create_buses(net, 2, 380)
pp.create_gen(net, 0, 100, 1.02, slack=True, min_p_mw=0, max_p_mw=500)
pp.create_sgen(net, 1, 300)
pp.create_load(net, 1, 400, 20)
pp.create_line_from_parameters(net, 0, 1, 50, 0.03, 0.25, 14, 0.45)
pp.to_json(net, sys.argv[1])
"""


def test_a_unit_of_fixed_output_keeps_what_a_study_gives_it(program, tmp_path):
    subprocess.run([program.importers_python, "-c", WIND_PARK, tmp_path / "net.json"], check=True, timeout=PATIENCE_S)
    program.succeed("import", tmp_path / "net.json", tmp_path / "study")
    with published(program, tmp_path / "study") as federation:
        study = program.succeed("study", federation.folder, "--set", "gen,sgen 0,pg,50", "--base-case", "--json")
    [made_mw] = [unit["p_mw"] for unit in json.loads(study)["area"]["generators"] if unit["name"] == "sgen 0"]
    assert made_mw == pytest.approx(50), f"it makes {made_mw} MW"


def test_a_plant_without_a_reactive_range_makes_what_a_study_states(program, tmp_path):
    case = network(
        bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230 ide=2"],
        load=["ibus=2 pl=100 ql=30"],
        generator=["ibus=1 pg=80 pt=300 pb=0", "ibus=2 pg=20 pt=20 pb=0 qg=5 qt=5 qb=5"],
        acline=["ibus=1 jbus=2 xpu=0.05"],
    )
    with published(program, study_of(program, tmp_path, case)) as federation:
        units = studied_with(federation.replicas[0], "gen,B2-G1,qg,-20")["generators"]
    [mvar] = (unit["q_mvar"] for unit in units if unit["name"] == "B2-G1")
    assert mvar == pytest.approx(-20)


def plant(is_open, first_mw=100, pmax=1000):
    case = valley().place("Bay", beside="Glen", busbar=False).switch("Feeder", "Glen", "Bay", is_open)
    return packed(
        case.unit("First", "Glen", first_mw, pmax, plant="Gas").unit("Second", "Bay", 100, pmax, plant="Gas").files()
    )


@pytest.mark.parametrize(("runs", "expected"), [(True, [170, 30]), (False, [200])])
def test_the_running_machines_of_one_unit_share_its_range(program, tmp_path, runs, expected):
    case = valley().unit("A", "Glen", 150, 200, plant="Block").unit("B", "Glen", 10, 200, plant="Block")
    content = packed((case if runs else case.disconnect("B-1")).files())
    with imported(program, tmp_path / "export", content, "--areas", 1) as federation:
        token = (federation.folder / "centers/area-1/keys/admin.token").read_text().strip()
        admin = replace(federation.replicas[0], token=token)
        (solved := tmp_path / "solved.m").write_text(admin.get("/v1/solutions/1/case")["case"])
    units = read_case(solved).gen
    assert list(units["pmax"][units["status"] > 0]) == [1000, *expected]


@pytest.mark.parametrize("first_mw", [100, 30])
def test_a_study_that_switches_a_machine_divides_the_range_anew(program, tmp_path, first_mw):
    assert_studies_equal_exports(program, tmp_path, "Feeder", [plant(True, first_mw), plant(False, first_mw)])


def test_a_stated_limit_prevails_over_a_pools(program, tmp_path):
    with imported(program, tmp_path / "export", plant(False), "--areas", 1) as federation:
        found = powers(studied(federation.replicas[0], changes=HEADER + "gen,Second,pmin,95\n"))
    assert found["Second"][0] == pytest.approx(95, abs=0.01)
    assert found["First"][0] < 90


def test_only_another_range_of_a_pool_is_a_new_model(program, tmp_path):
    (first := tmp_path / "first.zip").write_bytes(plant(False))
    exports = plant(False), plant(True, 150), plant(True, 150, pmax=400)
    with founded(program, tmp_path, {"solo": first}) as centers:
        models = [submitted(centers["solo"][1].take(f"{cycle}.zip", each))[1] for cycle, each in enumerate(exports, 1)]
    assert models[0] == models[1] != models[2]


PLANTS = network(
    bus=[f"ibus={bus} baskv=230 ide={kind}" for bus, kind in enumerate((3, 2, 2, 1), 1)],
    load=["ibus=4 loadid='1' pl=150 ql=80"],
    generator=[
        "ibus=1 pg=90 pt=600 pb=0",
        *(
            f"ibus={bus} machid='{unit}' pg=20 pt=100 pb=0 qt=200 qb=-200 vs=1 ireg=4 rmpct=50"
            for bus, unit in ((2, 1), (3, 1), (3, 2))
        ),
    ],
    acline=[f"ibus={bus} jbus=4 ckt='1' xpu=0.05" for bus in (1, 2, 3)],
)


def test_a_plant_keeps_its_rmpct_when_it_loses_a_unit(program, tmp_path):
    with imported(program, tmp_path / "plants.raw", raw(PLANTS)) as federation:
        (before,) = areas(federation)
        (key,) = (outage["key"] for outage in before["contingencies"] if outage["id"] == "B3-G2")
        after = federation.replicas[0].get(f"/v1/solutions/1/area?contingency={key}")

    def shares_evenly(area):
        mvar = [sum(unit["q_mvar"] for unit in area["generators"] if bus in unit["name"]) for bus in ("B2", "B3")]
        assert min(mvar) > 10
        return mvar[0] == pytest.approx(mvar[1], abs=0.5)

    assert shares_evenly(before)
    assert shares_evenly(after), "the plant's share has fallen"


def test_a_unit_of_such_a_plant_stops_without_a_new_model(program, tmp_path):
    (first := tmp_path / "first.raw").write_bytes(raw(PLANTS))
    with founded(program, tmp_path, {"solo": first}) as centers:
        _, before = submitted(centers["solo"][1].take("1.raw", raw(PLANTS)))
        _, after = submitted(centers["solo"][1].take("2.raw", raw(changed(PLANTS, "generator", "stat=0"))))
        flows = own_flows(centers, 2)
    assert after == before and flows["L-3-4-1"][1] == pytest.approx(flows["L-2-4-1"][1], abs=0.02)


def test_a_plant_behind_transformers_keeps_its_rmpct_when_it_loses_a_unit(program, tmp_path):
    case = changed(changed(changed(PLANTS, "generator", "xt=0.1", 1), "generator", "xt=0.1", 2), "generator", "xt=0.1")
    with imported(program, tmp_path / "plants.raw", raw(case)) as federation:
        [key] = (outage["key"] for outage in areas(federation)[0]["contingencies"] if outage["id"] == "B3-G2")
        after = federation.replicas[0].get(f"/v1/solutions/1/area?contingency={key}")
    assert mvar_at(after, "B2") == pytest.approx(mvar_at(after, "B3"), abs=0.5), "the plant's share has fallen"


def test_plants_that_a_breaker_joins_keep_their_shares(program, tmp_path):
    third = network(
        bus=["ibus=5 baskv=230 ide=2"],
        generator=["ibus=5 pg=20 pt=100 pb=0 qt=200 qb=-200 vs=1 ireg=4 rmpct=50"],
        acline=["ibus=5 jbus=4 xpu=0.05"],
    )
    case = PLANTS | {kind: PLANTS[kind] + rows for kind, rows in third.items()}
    case |= changed(changed(STATION, "subnode", "ibus=3"), "subswd", "rate1=0") | {"subterm": []}
    with imported(program, tmp_path / "plants.raw", raw(case)) as federation:
        [area] = areas(federation)
    assert mvar_at(area, "B2", "B3") == pytest.approx(2 * mvar_at(area, "B5"), abs=0.5), "they have one share"
