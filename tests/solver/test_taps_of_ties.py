"""A tap changer on a tie gives what it gives inside a center, though only its owner knows its position."""

import pytest
from named_networks import VALLEY, Solution, extended, write_study
from studying import done

from harness.federation import split


def transformer(area, **more):
    steps = (f"Tap,{step},{1 - step / 50},{1 - step / 7},{1 + step / 4},{1 + step}" for step in range(5))
    return extended(
        VALLEY,
        bus=f"Low,220,,{area},,1",
        load="Works,Low,50,15,1",
        tap="name,branch,position; Tap,Step,0",
        tap_step=";".join(["tap,position,ratio,x_factor,b_factor,g_factor", *steps]),
        **more,
    ) | {
        "branch": "name,from_bus,to_bus,x_pu,b_pu,g_pu; North,Hill,Vale,0.05,,; South,Hill,Vale,0.05,,;"
        "Tie,Hill,Coast,0.03,,; Step,Vale,Low,0.1,-0.2,0.01; Shore,Coast,Low,0.2,,"
    }


def voltages_of(federation, snapshot):
    areas = [replica.get(f"/v1/solutions/{snapshot}/area") for replica in federation.replicas]
    return {bus["name"]: bus["vm_pu"] for area in areas for bus in area["buses"]}


def with_owners_readings(solution, rows):
    files = solution.federation.snapshot_files(1)
    files["area-1"] = files["area-1"].replace(b"end,,,", f"{rows}\nend,,,".encode())
    publication = solution.federation.publish(2, files)
    assert publication.solution, publication.outcome
    solution.verify(2)
    return voltages_of(solution.federation, 2)


@pytest.mark.parametrize("position", [1, 3, 4])
def test_the_neighbour_need_not_state_the_position(solve_named, position):
    inside, across = (
        with_owners_readings(solve_named(transformer(area), "North,branch,North"), f"tap,Tap,position,{position}")
        for area in (1, 2)
    )
    assert across == pytest.approx(inside, abs=1e-5)


def test_one_that_is_open_at_its_owner_draws_what_its_position_says(solve_named):
    tables = extended(transformer(1), bus="Bay,400,,1,,", switch="name,from_bus,to_bus; Breaker,Vale,Bay")
    inside = solve_named(tables | {"branch": tables["branch"].replace("Step,Vale", "Step,Bay")}, "North,branch,North")
    across = solve_named(transformer(2), "North,branch,North")
    expected = with_owners_readings(inside, "tap,Tap,position,3\nswitch,Breaker,status,0")
    found = with_owners_readings(across, "tap,Tap,position,3\nbranch,Step,status,0")
    assert found["Low"] == pytest.approx(expected["Low"], abs=1e-5)


def test_a_scheme_may_set_it(solve_named):
    scheme = {"scheme": "name; Boost", "action": "scheme,table,element,field,value; Boost,tap,Tap,position,2"}
    inside, across = (
        solve_named(transformer(area, **scheme), "North,branch,North; North,scheme,Boost") for area in (1, 2)
    )
    assert across.values("buses", "vm_pu", "North") == pytest.approx(inside.values("buses", "vm_pu", "North"), abs=1e-4)
    across.verify()


@pytest.mark.parametrize("readings", ["tap,Tap,position,2", "tap,Tap,position,4", "branch,Step,status,0"])
def test_a_neighbour_without_the_table_may_state_the_circuit_at_any_step(program, solve_named, tmp_path, readings):
    def divided(name, tables):
        study = write_study(tmp_path / f"{name} study", tables, "North,branch,North")
        return split(program, study, tmp_path / name, "--replicas", 1)

    tables, model = transformer(2), "centers/area-2/model.csv"
    at_step_2 = {table: rows.replace("0.1,-0.2,0.01", f"{0.5 / 7},-0.3,0.03") for table, rows in tables.items()}
    del at_step_2["tap"], at_step_2["tap_step"]
    stated = (divided("stated", at_step_2).folder / model).read_text()
    usual = solve_named(tables, "North,branch,North")
    federation = divided("mixed", tables)
    (federation.folder / model).write_text(stated)
    with federation.running():
        mixed = Solution(federation)
        assert mixed.values("buses", "vm_pu", "North") == pytest.approx(
            usual.values("buses", "vm_pu", "North"), abs=1e-4
        )
        published = voltages_of(federation, 1)
        for asker, absent in zip(federation.replicas, ("area-2", "area-1"), strict=True):
            study = done(asker, snapshot=1, absent=[absent])["study"]
            for bus in asker.get(f"/v1/studies/{study}/area")["buses"]:
                assert bus["vm_pu"] == pytest.approx(published[bus["name"]], abs=1e-4)
        assert with_owners_readings(mixed, readings) == pytest.approx(with_owners_readings(usual, readings), abs=1e-5)


def with_tables(program, folder, *owners):
    """Each owner has its untapped reactance, and the reactances of its steps by position."""

    def divided(name, x_pu, steps):
        rows = (f"Tap,{position},{1 - position / 50},{each / x_pu}" for position, each in steps.items())
        tables = transformer(2) | {"tap_step": ";".join(["tap,position,ratio,x_factor", *rows])}
        tables["branch"] = tables["branch"].replace("Vale,Low,0.1,", f"Vale,Low,{x_pu},")
        study = write_study(folder / f"{name} study", tables, "North,branch,North")
        return split(program, study, folder / name, "--replicas", 1)

    folder.mkdir()
    model, federation = "centers/area-2/model.csv", divided("mixed", *owners[0])
    (federation.folder / model).write_text((divided("other", *owners[1]).folder / model).read_text())
    return federation.running()


STEPS = {0: 0.1, 1: 0.11, 2: 0.12}


@pytest.mark.parametrize("others", [STEPS, {-1: 0.09, 0: 0.1}, {0: 0.11, 1: 0.12, 2: 0.13}])
def test_two_owners_tables_may_rest_on_different_circuits(program, tmp_path, others):
    def results(federation):
        solution = Solution(federation)
        found = [voltages_of(federation, 1), solution.values("buses", "vm_pu", "North")]
        for asker, absent in zip(federation.replicas, ("area-2", "area-1"), strict=True):
            study = done(asker, snapshot=1, absent=[absent])["study"]
            found.append({bus["name"]: bus["vm_pu"] for bus in asker.get(f"/v1/studies/{study}/area")["buses"]})
        return [*found, with_owners_readings(solution, "tap,Tap,position,2")]

    with with_tables(program, tmp_path / "alike", (0.05, STEPS), (0.05, STEPS)) as federation:
        expected = results(federation)
    with with_tables(program, tmp_path / "unlike", (0.05, STEPS), (0.2, others)) as federation:
        assert results(federation) == [pytest.approx(each, abs=1e-4) for each in expected]


def test_tables_without_a_common_step_are_refused(program, tmp_path):
    with with_tables(program, tmp_path / "unlike", (0.05, STEPS), (0.2, {0: 0.105, 1: 0.115})) as federation:
        assert federation.publish(1, federation.snapshot_files(1)).outcome["reason"] == "tie_disagreement"
