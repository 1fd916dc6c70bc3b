"""The form in which the importer states a thing changes nothing else."""

import re

import pytest
from founding import founded, own_flows, submitted
from importing import Watcher, areas, imported
from open_bugs import promised
from raw_records import LINK, PLAIN, changed, network, raw, record
from test_lost_in_import import FEEDERS, assessed, iidm, violated
from test_raw_plants import PLANTS

from harness.federation import now, split

STATION = network(
    sub=["isub=1 name='VALE'"],
    subnode=["inode=1 ibus=2", "inode=2 ibus=2"],
    subswd=["inode=1 jnode=2 type=2 rate1=900"],
    subterm=["ibus=2 inode=1 type='B' jbus=1 eqid='1'", "ibus=2 inode=2 type='L' eqid='1'"],
)


def mvar_at(area, *buses):
    return sum(unit["q_mvar"] for unit in area["generators"] if unit["name"].startswith(buses))


def test_a_converter_without_its_line_feeds_no_island(program, tmp_path):
    limits, holds = '<minMaxReactiveLimits minQ="-300" maxQ="300"/>', 'voltageRegulatorOn="true"'
    at_a, at_b = (f'bus="{bus}" connectableBus="{bus}"' for bus in "AB")
    far, near = (
        f'<vscConverterStation {place} {holds} lossFactor="1" voltageSetpoint="400">{limits}</vscConverterStation>'
        for place in ('id="Far" connectableBus="A"', f'id="Near" {at_b}')
    )
    file = iidm(
        f'<generator id="Dam" energySource="OTHER" minP="0" maxP="900" {holds} targetP="300" targetV="400" {at_a}>'
        f"{limits}</generator>{far}",
        f'<load id="Town" loadType="UNDEFINED" p0="300" q0="10" {at_b}/>{near}',
        rest='<hvdcLine id="Link" r="1" nominalV="320" convertersMode="SIDE_1_RECTIFIER_SIDE_2_INVERTER" '
        'activePowerSetpoint="0" maxP="900" converterStation1="Far" converterStation2="Near"/>',
    )
    with imported(program, tmp_path / "case.xiidm", file, "--areas", 1) as federation:
        [area] = areas(federation)
    [key] = (outage["key"] for outage in area["contingencies"] if outage["id"] == "Main")
    lost_mw = [row["lost_load_mw"] for row in area["losses"] if row["contingency"] == key]
    promised(lost_mw == [300], f"the outage loses {lost_mw}")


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
        promised(len(replica.get("/v1/solutions/1/area")["ties"]) == 1, "the centers are solved apart")


def test_two_changes_of_a_plant_add_up(program, tmp_path):
    case = changed(FEEDERS, "acline", "rate1=100", 0)
    case["generator"].append(record("ibus=2 pg=90 pt=100 pb=80"))
    area = assessed(program, tmp_path, case, "\n".join(f"DECREASE BUS 2 GENERATION BY {mw} MW" for mw in (60, 30)))
    promised("L-1-2-1" in violated(area), "the line that takes over is not overloaded")


@pytest.mark.parametrize("drift", ["generator pg=10", "bus vm=1.00", "acline rate2=15"])
def test_a_reading_drifts_without_a_new_model(program, tmp_path, drift):
    case = changed(changed(PLAIN, "generator", "pb=70"), "acline", "rate1=200")
    case |= changed(LINK, "vscdc", "ibus2=5 imax2=5000")
    kind, field = drift.split()
    (first := tmp_path / "first.raw").write_bytes(raw(case))
    (listed := tmp_path / "list.con").write_text(
        "CONTINGENCY HALF\nDECREASE BUS 2 GENERATION BY 50 PERCENT\nEND\nEND\n"
    )
    with founded(program, tmp_path, {"solo": first}, "--outages", listed, "--outage-rating", "2") as centers:
        before, still, moved = (
            submitted(centers["solo"][1].take(f"{cycle}.raw", raw(changed(case, kind, field + digit))))[1]
            for cycle, digit in enumerate("112", 1)
        )
    assert still == before
    promised(moved == before, "it has registered a model")


def test_a_plant_behind_transformers_keeps_its_rmpct_when_it_loses_a_unit(program, tmp_path):
    case = changed(changed(changed(PLANTS, "generator", "xt=0.1", 1), "generator", "xt=0.1", 2), "generator", "xt=0.1")
    with imported(program, tmp_path / "plants.raw", raw(case)) as federation:
        [key] = (outage["key"] for outage in areas(federation)[0]["contingencies"] if outage["id"] == "B3-G2")
        after = federation.replicas[0].get(f"/v1/solutions/1/area?contingency={key}")
    promised(mvar_at(after, "B2") == pytest.approx(mvar_at(after, "B3"), abs=0.5), "the plant's share has fallen")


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
    promised(mvar_at(area, "B2", "B3") == pytest.approx(2 * mvar_at(area, "B5"), abs=0.5), "they have one share")


def test_a_low_voltage_is_listed_once_across_a_rated_switch(program, tmp_path):
    with imported(program, tmp_path / "case.raw", raw(changed(FEEDERS, "bus", "nvlo=0.99", 1) | STATION)) as federation:
        [area] = areas(federation)
    assert violated(area)
    promised(len(violated(area)) == 1, f"it is listed for {violated(area)}")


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
    promised(mvar[1] == pytest.approx(mvar[0], abs=0.5), f"the rating moves a unit's MVAr: {mvar}")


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


def test_a_statement_takes_a_plant_above_its_pmax(program, tmp_path):
    case = changed(FEEDERS, "acline", "rate1=100", 0)
    case["generator"].append(record("ibus=2 pg=90 pt=100 pb=80"))
    case["load"].append(record("ibus=1 pl=500"))
    assert "L-1-2-1" in violated(assessed(program, tmp_path, case, "INCREASE BUS 2 GENERATION BY 200 MW"))


def test_the_end_of_a_dc_line_from_another_area_feeds_no_island(program, tmp_path):
    case = changed(FEEDERS, "load", "pl=300")
    case["bus"].append(record("ibus=4 baskv=230 area=2 ide=3"))
    case["generator"].append(record("ibus=4 pg=100 pt=2000 pb=0"))
    (file := tmp_path / "case.raw").write_bytes(raw(case | changed(LINK, "vscdc", "ibus1=4 ibus2=3")))
    with founded(program, tmp_path, {"solo": file}, by_area=True) as centers:
        replica, watcher = centers["solo"]
        submitted(watcher.take("1.raw", file.read_bytes()))
        assert replica.outcome(1)["state"] == "published"
        area = replica.get("/v1/solutions/1/area")
    [key] = (outage["key"] for outage in area["contingencies"] if outage["id"] == "L-1-3-1")
    [lost_mw] = (row["lost_load_mw"] for row in area["losses"] if row["contingency"] == key)
    assert lost_mw >= 300


def test_the_default_list_of_the_last_release_is_known_as_that(program, tmp_path):
    bank = network(transformer=["ibus=3 jbus=1 kbus=2 ckt='T' x1_2=0.2 x2_3=0.2 x3_1=0.2"])
    (file := tmp_path / "case.raw").write_bytes(raw(changed(FEEDERS, "bus", "area=2") | bank))
    program.succeed("import", file, tmp_path / "own", "--area", 1)
    listed = (tmp_path / "own/contingencies.csv").read_text()
    older = re.sub(r" winding \d,", ",", listed)
    assert older != listed
    with imported(program, tmp_path / "whole.raw", raw(FEEDERS)) as federation:
        center = federation.folder / "centers/area-1"
        (center / "contingencies.csv").write_text(older)
        with Watcher(program, file, center, tmp_path / "exports", "--area", "1") as watcher:
            submitted(watcher.take("2.raw", file.read_bytes()))


def test_the_default_list_of_an_import_that_found_other_equipment_is_known_as_that(program, tmp_path):
    (earlier := tmp_path / "earlier.raw").write_bytes(raw(PLAIN))
    program.succeed("import", earlier, tmp_path / "own", "--own")
    with imported(program, file := tmp_path / "case.raw", raw(FEEDERS)) as federation:
        center = federation.folder / "centers/area-1"
        for name in ("model.csv", "contingencies.csv"):
            (center / name).write_bytes((tmp_path / "own" / name).read_bytes())
        with Watcher(program, file, center, tmp_path / "exports") as watcher:
            submitted(watcher.take("2.raw", file.read_bytes()))


def test_a_dark_bus_counts_once_across_a_rated_switch(program, tmp_path):
    area = assessed(program, tmp_path, FEEDERS | STATION, "OPEN LINE FROM BUS 1 TO BUS 2")
    assert [row["dark_buses"] for row in area["losses"]] == [1]
