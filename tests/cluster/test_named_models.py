"""Named models, from their files to every answer."""

import csv
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from amendments import await_adoption
from control_room import ControlRoom, free_addresses
from jsonschema import Draft202012Validator
from steps import publish
from test_openapi import closed
from tiny import Bus, Line, Network

import tieline
from harness.case import REFERENCE, read_case
from harness.checker import Assessment
from harness.federation import now, split
from harness.replica import at_once, wait_until

TWO_STATIONS = (Path(__file__).parents[1] / "grid/two-stations.csv").read_text()
HEADER = "table,element,field,value\n"
OUTAGES = "id,kind,element\nSouth,branch,South line\nT3,transformer,T3\nCoupler,switch,Coupler\nB,busbar,Vale B\n"
OUTAGES += "Works,load,Works\nWorks,shunt,Bank\n"


def by_name(rows):
    return {row["name"]: row for row in rows}


@pytest.fixture(scope="module")
def stations(program, tmp_path_factory):
    study = tmp_path_factory.mktemp("study")
    (study / "snapshots").mkdir()
    # Both busbars of Vale are then too high.
    model = TWO_STATIONS.replace("South line,400", "T3 low,400").replace("0.9,1.05", "0.9,0.96")
    (study / "case.csv").write_text(model.replace("2,,1,,0.9,1.1", "2,,1,,0.9,0.96"))
    (study / "contingencies.csv").write_text(OUTAGES)
    (study / "snapshots/1.csv").write_text(HEADER)
    (study / "snapshots/2.csv").write_text(HEADER + "switch,Coupler,status,0\nlimit,North PATL,value,900\n")
    (study / "snapshots/3.csv").write_text(HEADER + "load,Works,status,0\nshunt,Bank,status,0\n")
    with split(program, study, study / "federation", "--replicas", 1).running() as federation:
        yield federation, publish(federation, 1), publish(federation, 2, number=2)


def test_results_name_nodes_and_a_split_busbar_needs_no_new_model(stations):
    _, joined, parted = stations
    assert [area["model_version"] for area in joined.solution["areas"]] == [
        area["model_version"] for area in parted.solution["areas"]
    ]
    before, after = by_name(joined.areas[1]["buses"]), by_name(parted.areas[1]["buses"])
    assert list(before) == ["Vale A", "Vale B", "Vale 110", "Vale 20"]
    assert before["Vale A"]["substation"] == "Vale"
    assert before["Vale A"]["va_deg"] == pytest.approx(before["Vale B"]["va_deg"], abs=1e-3)
    assert abs(after["Vale A"]["va_deg"] - after["Vale B"]["va_deg"]) > 0.1
    for name, opened in by_name(joined.areas_after("Coupler")[1]["buses"]).items():
        assert opened["vm_pu"] == pytest.approx(after[name]["vm_pu"], abs=1e-4)
    for assessment, names in (joined, ["Vale A"]), (parted, ["Vale A", "Vale B"]):
        assert [row["name"] for row in assessment.violations(None)[1] if row["kind"] == "voltage"] == names


def test_a_star_point_is_no_island_and_a_busbar_takes_its_load(stations):
    _, joined, _ = stations
    assert not joined.outages["T3"]["islanding"]
    assert {loss["contingency"]: (loss["lost_load_mw"], loss["dark_buses"]) for loss in joined.areas[1]["losses"]} == {
        joined.outages["B"]["key"]: (50, 1),
        joined.outages["Works"]["key"]: (60, 0),
    }


def test_the_outage_of_a_load_and_a_shunt_gives_what_a_snapshot_without_them_gives(stations):
    federation, joined, _ = stations
    assert not joined.outages["Works"]["islanding"]
    expected = [bus["vm_pu"] for bus in publish(federation, 3, number=3).areas[1]["buses"]]
    assert [bus["vm_pu"] for bus in joined.areas_after("Works")[1]["buses"]] == pytest.approx(expected, abs=1e-4)
    assert [bus["vm_pu"] for bus in joined.areas[1]["buses"]] != pytest.approx(expected, abs=1e-3)


def test_a_violation_names_its_branch_and_limit_and_a_snapshot_may_move_that(stations):
    _, joined, parted = stations
    [standing], [after] = joined.violations(None)[0], joined.violations("South")[0]
    assert (standing["limit_name"], standing["limit"], standing["allowed_s"]) == ("North PATL", 250, 1200)
    assert (after["name"], after["from_name"], after["to_bus"], after["end"]) == ("North line", "Hill A", None, "from")
    assert (after["limit_name"], after["limit"], after["unit"], after["allowed_s"]) == ("North 20 min", 300, "A", 60)
    hill = joined.areas_after("South")[0]
    tie, kv = by_name(hill["ties"])["North line"], 400 * by_name(hill["buses"])["Hill A"]["vm_pu"]
    assert after["value"] == pytest.approx(1000 * abs(complex(tie["p_mw"], tie["q_mvar"])) / (3**0.5 * kv), rel=1e-4)
    assert tie["loading_percent"] == pytest.approx(after["value"] / 3, rel=1e-4)
    assert joined.outages["South"]["overloaded_ties"] == [tie["id"]]
    assert parted.violations(None)[0] == parted.violations("South")[0] == []


def test_every_reader_shows_the_names(program, stations, tmp_path):
    federation, joined, _ = stations
    hill, replica = federation.folder / "centers/area-1", federation.replicas[0]
    shown = program.succeed("show", hill, 1, "--area")
    assert "branch 1 North line" in shown and "North 20 min at the from end: 60 s allowed" in shown
    assert "Unit 1" in shown and "Vale" not in shown
    program.succeed("export", hill, 1, "--csv", tmp_path)
    with (tmp_path / "violations.csv").open(encoding="utf-8-sig") as table:
        assert ("South", "North line") in {(row["name"], row["element_name"]) for row in csv.DictReader(table)}
    program.succeed("export", federation.folder / "centers/area-2", 1, "--matpower", tmp_path / "area.m")
    assert "'Vale 110'" in (tmp_path / "area.m").read_text()
    program.succeed("check", tmp_path / "area.m")
    assert "Unit 1" in set(tieline.Client([replica.url], replica.token).area(1).generators["name"])
    components = closed(replica.call("GET", "/v1/openapi.json", headers={}).json())["components"]
    for area in joined.areas:
        Draft202012Validator({"$ref": "#/components/schemas/Area", "components": components}).validate(area)


def test_the_stored_solution_meets_the_equations(program, stations):
    for replica in stations[0].replicas:
        assert "solved outages meet them" in program.succeed("verify", "--config", replica.command[-1], 2)


def test_a_view_for_matpower_may_stand_beside_the_model_until_it_is_changed(program, tmp_path):
    (tmp_path / "case.csv").write_text(TWO_STATIONS)
    program.succeed("convert", tmp_path / "case.csv", tmp_path / "case.m")
    assert list(read_case(tmp_path / "case.m").bus["pd"]) == [0, 250, 0, 45, 0]
    assert "case.csv: 5 buses" in program.succeed("check", tmp_path)
    (tmp_path / "case.m").write_text((tmp_path / "case.m").read_text().replace("250", "260"))
    assert "remove the one that is not meant" in program.run("check", tmp_path).stderr
    assert "not replaced" in program.run("convert", tmp_path / "case.csv", tmp_path / "case.m").stderr


def owners_model(kv, reference, load_mw, ties):
    """Each tie is a name and the MW drawn there. A half has 4 + j40 ohms, and 20 + j300 microsiemens at the bus."""
    ohms = kv**2 / 100
    half = f"{4 / ohms},{40 / ohms},{40e-6 * ohms},{-40e-6 * ohms},{600e-6 * ohms},{-600e-6 * ohms}"
    return (
        f"tieline model,1\nbase_mva,100\n[bus]\nname,base_kv,reference\nOwn {kv},{kv},{reference:d}\n"
        f"[gen]\nbus,pg_mw,pmax_mw,vg_pu,regulates\n1,{200 * reference},900,{404 / kv},{reference:d}\n"
        f"[load]\nbus,p_mw,q_mvar\n1,{load_mw},30\n"
        "[tie]\nname,bus,base_kv,boundary,p_mw,r_pu,x_pu,g_pu,g_asym_pu,b_pu,b_asym_pu\n"
        + "".join(f"To {name},1,{kv},{name},{mw},{half}\n" for name, mw in ties)
        + "[end]\n"
    )


def far_voltage_kv(circuits, load_mva):
    """In ohms and kV, with no per unit."""
    voltage = 404 + 0j
    for _ in range(200):
        current = (load_mva / voltage).conjugate() + circuits * (20e-6 + 300e-6j) * voltage
        voltage = 404 - (8 + 80j) / circuits * current
    return abs(voltage)


class Owner(ControlRoom):
    def found(self, model):
        own = self.folder.with_suffix(".csv")
        own.write_text(model)
        identity = "--name", self.name, "--id", self.number
        self.program.succeed("init", self.folder, *identity, "--model", own, "--replica", next(self.addresses))
        assert "Own " not in self.card.read_text() and "To X" not in self.card.read_text()

    def submit(self, snapshot, rows=""):
        version = f"&model_version={self.model_version}" if self.model_version else ""
        self.replicas[0].submit(snapshot, now(), f"{HEADER}{rows}end,,,\n".encode(), f"&partial=true{version}")


def assessed(owners, snapshot):
    assert {owner.replicas[0].outcome(snapshot)["state"] for owner in owners} == {"published"}
    return Assessment([owner.replicas[0] for owner in owners], snapshot)


def tie_numbers(area):
    return {tie["boundary"]: tie["id"] for tie in area["ties"]}


@pytest.fixture
def owners(program, tmp_path):
    """Two that run, and a third that owns the other end of the boundary Abroad."""
    addresses = free_addresses()
    high, low, third = (Owner(program, tmp_path / f"room-{number}", number, addresses) for number in (1, 2, 3))
    high.found(owners_model(400, True, 10, [("XA", 999), ("XB", 999), ("Abroad", 25)]))
    low.found(owners_model(380, False, 150, [("XB", -999), ("XA", -999)]))
    third.found(owners_model(380, False, 70, [("Abroad", 0)]))
    said = program.succeed("federate", high.card, low.card, "--out", high.charter)
    assert "agree on 2 ties" in said and "No other card has the boundary Abroad of area-1" in said
    shutil.copy(high.charter, low.charter)
    with ExitStack() as cleanup:
        for owner in high, low, third:
            cleanup.callback(program.run, "down", owner.folder)
        at_once([high, low], Owner.start)
        yield high, low, third


def test_owners_who_differ_on_the_nominal_voltage_meet_at_named_boundaries(owners):
    high, low, _ = owners
    high.submit(1, "boundary,To Abroad,p,40\n")
    low.submit(1)
    published = assessed([high, low], 1)
    assert 380 * published.areas[1]["buses"][0]["vm_pu"] == pytest.approx(far_voltage_kv(2, 150 + 30j), abs=0.04)
    after = published.areas_after("To XA")[1]["buses"][0]["vm_pu"]
    assert 380 * after == pytest.approx(far_voltage_kv(1, 150 + 30j), abs=0.04)
    [abroad] = published.areas[0]["branches"]
    assert (abroad["boundary"], abroad["to_bus"]) == ("Abroad", None)
    assert abroad["p_to_mw"] == pytest.approx(-40, abs=0.01)
    assert tie_numbers(published.areas[0]) == tie_numbers(published.areas[1])
    (low.center / "last-up").unlink()
    assert "keeps its model" not in low.program.succeed("up", low.folder, "--only", low.name)
    assert len(low.replicas[0].get("/v1/status")["model_versions"]) == 1


def test_a_boundary_becomes_a_tie_when_its_other_owner_joins(program, owners):
    high, low, third = owners
    high.submit(1)
    low.submit(1)
    before = tie_numbers(assessed([high, low], 1).areas[0])
    said = program.succeed("federate", *(each.card for each in owners), "--amend", high.charter, "--out", third.charter)
    assert 'the boundary "Abroad" becomes tie' in said and "register their models again" in said
    with ThreadPoolExecutor() as background:
        newcomer = background.submit(third.start)
        for owner in high, low:
            owner.approve(third.charter)
        newcomer.result()
    for owner in high, low:
        owner.await_charter(third.charter)
        wait_until(owner.replicas[0].is_healthy, "it serves under the new charter")
    answer = program.succeed("submit", high.center, "--model", high.center / "model.csv", "--json")
    high.model_version = json.loads(answer)["model_version"]
    for owner in owners:
        owner.submit(2)
    published = assessed(owners, 2)
    assert tie_numbers(published.areas[0]) == before | tie_numbers(published.areas[2])
    assert 380 * published.areas[2]["buses"][0]["vm_pu"] == pytest.approx(far_voltage_kv(1, 70 + 30j), abs=0.04)


def give_model(owner, model):
    (owner.center / "model.csv").write_text(model)
    owner.program.succeed("card", owner.center)


def amend_and_reload(program, pair, draft):
    program.succeed("federate", *(each.card for each in pair), "--amend", pair[0].charter, "--out", draft)
    for owner in pair:
        owner.approve(draft)
    await_adoption(draft, [owner.replicas[0] for owner in pair])
    reload(*pair)


def reload(*some):
    for owner in some:
        owner.start()
        owner.model_version = owner.replicas[0].get("/v1/status")["newest_models"][-1]


def end_of(pair, snapshot):
    for owner in pair:
        owner.submit(snapshot)
    outcome = pair[0].replicas[0].outcome(snapshot)
    return outcome["reason"] or outcome["state"]


def test_a_boundary_joins_no_two_voltage_levels(owners):
    high, low, _ = owners
    give_model(low, (low.center / "model.csv").read_text().replace(",1,380,XA", ",1,220,XA"))
    reload(low)
    assert end_of([high, low], 1) == "tie_disagreement"
    give_model(high, (high.center / "model.csv").read_text().replace(",1,400,XA", ",1,225,XA"))
    reload(high)
    assert end_of([high, low], 2) == "published"


def test_up_makes_a_tie_of_a_boundary_that_an_amendment_has_paired(program, owners, tmp_path):
    pair = high, low = owners[:2]
    give_model(low, owners_model(380, False, 150, [("XB", 0), ("XA", 0), ("Abroad", 0)]))
    reload(low)
    amend_and_reload(program, pair, tmp_path / "next.toml")
    assert end_of(pair, 1) == "published"
    assert tie_numbers(high.replicas[0].get("/v1/solutions/1/area")).keys() == {"XA", "XB", "Abroad"}


def test_an_old_models_boundary_is_not_joined_to_one_that_has_its_number_now(program, owners, tmp_path):
    pair = high, low = owners[:2]
    [founding] = high.replicas[0].get("/v1/status")["model_versions"]
    for ties in [("XA", 0)], [("XA", 0), ("XC", 0)]:
        give_model(high, owners_model(400, True, 10, ties))
        give_model(low, owners_model(380, False, 150, ties))
        amend_and_reload(program, pair, tmp_path / f"next-{len(ties)}.toml")
    assert end_of(pair, 1) == "published"
    high.model_version = founding
    assert end_of(pair, 2) == "tie_disagreement"


def test_a_model_that_was_stored_without_its_bus_names_keeps_its_version(program, start):
    federation = start(Network([Bus(1, REFERENCE), Bus(1, pd=10)], lines=[Line()]), "--replicas", 1)
    center, [replica] = federation.folder / "centers/area-1", federation.replicas
    [version] = replica.get("/v1/status")["model_versions"]
    model = center / "model.m"
    model.write_text(model.read_text() + "mpc.bus_name = {'Plant'; 'Town'};\n")

    def register():
        files = "--model", model, "--contingencies", center / "contingencies.csv"
        return json.loads(program.succeed("submit", center, *files, "--json"))["model_version"]

    federation.up()
    assert register() == version and replica.get("/v1/status")["model_versions"] == [version]
    model.write_text(model.read_text().replace("baseMVA = 100", "baseMVA = 101"))
    changed = register()
    replica.submit(1, now(), f"{HEADER}bus,Town,pd,20\nend,,,\n".encode(), f"&partial=true&model_version={changed}")
    assert replica.outcome(1)["state"] == "published"
    area = replica.get("/v1/solutions/1/area")
    assert [bus["name"] for bus in area["buses"]] == ["Plant", "Town"]
    assert (area["branches"][0]["to_name"], area["branches"][0]["p_to_mw"]) == ("Town", pytest.approx(-20, abs=0.01))
