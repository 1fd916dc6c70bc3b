"""The borders choose neither a base case's state, nor whether it is refused, nor the reason."""

import subprocess

import pytest
from deployment import Deployment, with_rows
from open_bugs import promised
from verdicts import NETWORKS

AREA = 6


def base_case(program, folder, model, areas):
    """Its lowest voltage, or the reason for its refusal. `areas` has that of each bus."""

    def cut(buses):
        for bus, area in zip(buses, areas, strict=True):
            bus[AREA] = str(area)

    folder.mkdir()
    (folder / "case.m").write_text(with_rows(model, "bus", cut))
    (folder / "contingencies.csv").write_text("id,kind,element\nend,,\n")
    with Deployment(program, folder, folder, "--replicas", 1, "--deadline", 300).running() as federation:
        outcome = federation.decide(1)
        if outcome["state"] != "published":
            return outcome["reason"]
        return min(bus["vm_pu"] for each in federation.replicas for bus in each.get("/v1/solutions/1/area")["buses"])


def test_a_sagging_feeder_has_one_state_whoever_owns_some_idle_buses(program, tmp_path):
    idle = [str(number) for number in range(27, 117)]
    model = (NETWORKS / "feeder-with-two-legal-states.m").read_text()
    model = with_rows(model, "bus", lambda rows: rows.extend([bus, "1 0 0 0 0 1 1 0 20 1 1.1 0.9"] for bus in idle))
    lines = [["1" if bus == idle[0] else idle[0], bus, "0 0.05 0 0 0 0 0 0 1 -360 360"] for bus in idle]
    model = with_rows(model, "branch", lambda rows: rows.extend(lines))
    feeder = [1] * 14 + [2] * 12
    first, second = (base_case(program, tmp_path / str(owner), model, feeder + [owner] * len(idle)) for owner in (1, 2))
    promised(abs(first - second) < 1e-4, f"{first} and {second} pu")


def test_eight_times_the_load_is_refused_for_one_reason(program, tmp_path):
    def grow(buses):
        for bus in buses:
            bus[2:4] = (str(8 * float(load)) for load in bus[2:4])

    model = with_rows((NETWORKS / "overwhelmed-at-eight-times-its-load.m").read_text(), "bus", grow)
    whole = base_case(program, tmp_path / "whole", model, [1] * 19)
    halves = base_case(program, tmp_path / "halves", model, [1] * 9 + [2] * 10)
    assert {whole, halves} <= {"diverged", "shortfall"}
    assert whole == halves


def test_a_root_far_above_the_usual_voltages_is_found_in_every_cut(program, tmp_path):
    model = (NETWORKS / "exporter-behind-a-resistive-line.m").read_text()
    assert base_case(program, tmp_path / "whole", model, [1, 1, 1]) > 1
    apart = base_case(program, tmp_path / "apart", model, [1, 2, 3])
    promised(not isinstance(apart, str), apart)


@pytest.mark.parametrize("seed", ["7700129", "7700171"])
def test_feeders_with_such_a_root_are_solved_in_eight_cuts(program, seed):
    options = ["--random", seed, "1", "--feeders", "--outages", "0", "--other-cuts", "8"]
    result = subprocess.run(
        [program.path.with_name("solve_study"), *options], capture_output=True, text=True, check=False
    )
    assert "faults 0" in result.stdout, result.stdout
