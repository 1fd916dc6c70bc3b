"""Taps and shunts that a power flow has moved, or has left between two steps."""

import cmath
import math
import re
import subprocess
from pathlib import Path

import pytest
from assessing import own_files, studied_with, study_of
from cgmes_case import of, packed, valley
from founding import founded, submitted
from importing import areas, published
from open_bugs import open_bug, promised
from raw_records import changed, network, raw
from solving import solved

TOWN = network(
    bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230"],
    load=["ibus=2 pl=150 ql=110"],
    generator=["ibus=1 pg=150 pt=900 pb=0 qt=900 qb=-900"],
    acline=["ibus=1 jbus=2 ckt='1' xpu=0.12", "ibus=1 jbus=2 ckt='2' xpu=0.12"],
)


@pytest.fixture
def stepped(program, read, tmp_path):
    """The model of an export whose tap began at 10, and the position that its power flow reached."""
    command = [program.importers_python, Path(__file__).with_name("write_solved_steps.py"), tmp_path / "grid.xiidm"]
    reached = int(subprocess.run(command, check=True, capture_output=True).stdout.split()[-1])
    assert reached != 10
    return read((tmp_path / "grid.xiidm").read_bytes(), own=True), reached


def with_solved_sections(count, regulates=True):
    case = valley().shunt("Cap", "Glen", 50)
    case = case.control("Cap", "Cap-1", 400, band=8) if regulates else case
    values = of("SvShuntCompensatorSections", ShuntCompensator="#Cap", sections=count)
    return case.add("SvShuntCompensatorSections", "Now", values, part="SV")


@pytest.mark.parametrize(("count", "regulates", "taken"), [(2, True, 2), (1, True, 1), (2, False, 1), (3, True, 1)])
def test_a_shunt_stands_where_a_power_flow_can_have_moved_it(read, count, regulates, taken):
    model = read(with_solved_sections(count, regulates))
    assert int(model.row("shunt", "Cap")["position"]) == taken
    assert bool(model.lists("solved", "Cap")) == (count != 1)


def test_a_solved_position_between_steps_is_interpolated(read):
    stated = with_solved_sections(1.6).set("Cap", of("ShuntCompensator", sections=1.6), "SSH")
    row = read(with_solved_sections(1.6)).row("shunt", "Cap")
    assert row == read(stated).row("shunt", "Cap") and float(row["b_mvar"]) == pytest.approx(-20)


@pytest.mark.parametrize(
    ("year", "needs", "taken"),
    [
        (None, ["SSH"], 2),
        (None, ["EQ"], 2),
        (2099, ["SSH"], 2),
        (None, ["EQ", "EarlierSSH"], 1),
        (2001, ["SSH"], 1),
        (2001, [], 1),
        (2099, [], 1),
    ],
)
def test_an_sv_of_another_state_moves_no_device(read, year, needs, taken):
    case = with_solved_sections(2)
    files, name = case.files(), f"{case.country}_SV.xml"
    links = "".join(f'<md:Model.DependentOn rdf:resource="urn:uuid:{case.country}{each}"/>' for each in needs)
    text = re.sub("<md:Model.DependentOn[^>]*>", "", files[name]).replace("</md:FullModel>", f"{links}</md:FullModel>")
    files[name] = re.sub(r"scenarioTime>\d{4}", f"scenarioTime>{year}", text) if year else text
    model = read(packed(files), own=True)
    assert int(model.row("shunt", "Cap")["position"]) == taken
    assert bool(model.lists("another state", name)) == (taken == 1)


def test_a_feed_follows_the_solved_position_on_one_model(program, tmp_path):
    exports = [packed(with_solved_sections(count).files()) for count in (1, 2, 0)]
    (first := tmp_path / "first.zip").write_bytes(exports[0])
    with founded(program, tmp_path, {"solo": first}) as centers:
        replica, watcher = centers["solo"]
        positions = []
        for cycle, export in enumerate(exports, 1):
            submitted(watcher.take(f"{cycle}.zip", export))
            assert replica.outcome(cycle)["state"] == "published"
            positions += [row["position"] for row in replica.get(f"/v1/solutions/{cycle}/area")["devices"]]
        assert sum("registered" in line for line in watcher.said) == 1
    assert positions == [1, 2, 0]


def fed_from_above(ratio):
    """Two transformers of a non-member feed the center, and their taps keep its bus."""
    bank = f"ibus=1 jbus=2 x1_2=0.1 windv1={ratio} windv2=1 cod1=1 cont1=2 vma1=1.01 vmi1=0.99"
    return network(
        bus=["ibus=1 baskv=230 ide=3 area=2 vm=1.02", "ibus=2 baskv=110"],
        load=["ibus=2 pl=100 ql=51.2"],
        generator=["ibus=1 pg=100 pt=900 pb=0 vs=1.02"],
        transformer=[f"{bank} ckt={circuit} rma1=1.1 rmi1=0.9 ntp1=33" for circuit in (1, 2)],
    )


def test_the_taps_of_a_non_members_infeeds_step(program, tmp_path):
    cases = [solved(program, tmp_path, fed_from_above(ratio)) for ratio in (1.0, 1.0125)]
    (first := tmp_path / "first.raw").write_bytes(raw(cases[0]))
    with founded(program, tmp_path, {"own": first}, by_area=True, settings=["--settle"]) as centers:
        replica, watcher = centers["own"]
        for cycle, (case, ratio) in enumerate(zip(cases, (1.0, 1.0125), strict=True), 1):
            submitted(watcher.take(f"{cycle}.raw", raw(case)))
            assert replica.outcome(cycle)["state"] == "published"
            base = replica.get(path := f"/v1/solutions/{cycle}/area")
            assert base["buses"][0]["vm_pu"] == pytest.approx(float(case["bus"][1]["vm"]), abs=1e-4)
            key = next(row["key"] for row in base["contingencies"] if row["id"].startswith("T-"))
            instant, settled = (
                replica.get(f"{path}?contingency={key}&stage={each}") for each in ("instant", "settled")
            )
            steps = sum(abs(row["position"] - row["base_position"]) for row in settled["devices"])
            assert instant["buses"][0]["vm_pu"] < 0.99 and steps
            # The tie's midpoint has the voltage of the file, changed as the ratio is.
            before = complex(1.02 / ratio, 0) + cmath.rect(*polar_of(case["bus"][1]))
            source_pu = abs(before) / 2 * ratio / (ratio - steps * 0.2 / 32)
            assert settled["buses"][0]["vm_pu"] == pytest.approx(behind(source_pu, 0.05, 1 + 0.512j), abs=1e-4)
        assert sum("registered" in line for line in watcher.said) == 1


def test_the_taps_of_infeeds_with_fixed_flows_leave_the_voltage_to_a_shunt(program, tmp_path):
    """With a plant of its own the center is no pocket, so the taps can move nothing in it."""
    infeeds = fed_from_above(1.0)
    case = changed(infeeds, "load", "pl=200 ql=60") | network(
        bus=["ibus=1 baskv=230 ide=3 area=2 vm=1.02", "ibus=2 baskv=110", "ibus=3 baskv=110 ide=2"],
        generator=[f"ibus={bus} pg=100 pt=600 pb=0 vs=1.02" for bus in (1, 3)],
        acline=[f"ibus=3 jbus=2 ckt='{circuit}' xpu=0.15" for circuit in (1, 2)],
        swshunt=["ibus=2 modsw=1 vswhi=1.01 vswlo=0.99 n1=4 b1=10"],
    )
    (first := tmp_path / "first.raw").write_bytes(export := raw(solved(program, tmp_path, case)))
    with founded(program, tmp_path, {"own": first}, by_area=True, settings=["--settle"]) as centers:
        replica, watcher = centers["own"]
        submitted(watcher.take("1.raw", export))
        assert replica.outcome(1)["state"] == "published"
        base = replica.get(path := "/v1/solutions/1/area")
        key = next(row["key"] for row in base["contingencies"] if row["id"].startswith("L-"))
        instant, settled = (replica.get(f"{path}?contingency={key}&stage={each}") for each in ("instant", "settled"))
    assert instant["buses"][0]["vm_pu"] < 0.99 < settled["buses"][0]["vm_pu"]
    taps = [row for row in settled["devices"] if row["name"].startswith("T-")]
    assert [(row["status"], row["position"] - row["base_position"]) for row in taps] == [("held", 0)] * 2


def polar_of(bus):
    return float(bus["vm"]), math.radians(float(bus["va"]))


def behind(source_pu, x_pu, drawn_pu):
    voltage = source_pu
    for _ in range(50):
        voltage = source_pu - 1j * x_pu * (drawn_pu / voltage).conjugate()
    return abs(voltage)


def test_a_tap_stands_where_the_export_has_solved_it(stepped):
    model, reached = stepped
    assert int(model.row("tap", "Bank ratio")["position"]) == reached and model.lists("solved", "Bank")


def settled_after_one_line(program, folder, case):
    folder.mkdir()
    with published(program, study_of(program, folder, case), "--settle", "--areas", 1) as federation:
        [base] = areas(federation)
        key = next(row["key"] for row in base["contingencies"] if row["id"].startswith("L-1-2-2"))
        return federation.replicas[0].get(f"/v1/solutions/1/area?contingency={key}&stage=settled")


def test_a_shunt_between_steps_settles_within_its_rating(program, tmp_path):
    def settled_pu(mvar):
        case = TOWN | network(swshunt=[f"ibus=2 modsw=2 vswhi=1 vswlo=1 binit={mvar} n1=1 b1=100"])
        return settled_after_one_line(program, tmp_path / str(mvar), case)["buses"][1]["vm_pu"]

    assert [settled_pu(45), settled_pu(55)] == pytest.approx([settled_pu(100)] * 2, abs=1e-4)


def test_a_shunt_between_steps_can_step_down_to_nothing(program, tmp_path):
    def settled_pu(mvar):
        case = changed(TOWN, "load", "pl=20 ql=-40") | network(
            swshunt=[f"ibus=2 modsw=2 vswhi=1 vswlo=1 binit={mvar} n1=1 b1=40"]
        )
        return settled_after_one_line(program, tmp_path / str(mvar), case)["buses"][1]["vm_pu"]

    assert [settled_pu(15), settled_pu(25)] == pytest.approx([settled_pu(0)] * 2, abs=1e-4)


def test_a_stated_position_ends_what_a_shunt_has_beyond_its_step(program, tmp_path):
    """The second export has as much beyond its step as the model, at another position."""
    exports = [raw(TOWN | network(swshunt=[f"ibus=2 modsw=2 binit={mvar} n1=2 b1=50"])) for mvar in (20, 70, 100)]
    with own_files(program, tmp_path, {"own": exports[0]}) as centers:
        replica, watcher = centers["own"]
        voltages = []
        for cycle, export in enumerate(exports, 1):
            submitted(watcher.take(f"{cycle}.raw", export))
            assert replica.outcome(cycle)["state"] == "published"
            voltages.append(replica.get(f"/v1/solutions/{cycle}/area")["buses"][1]["vm_pu"])
        top_pu = studied_with(replica, "shunt,B2-SwSH1,position,3")["buses"][1]["vm_pu"]
    low_pu, middle_pu, high_pu = voltages
    assert top_pu == pytest.approx(high_pu, abs=1e-4)
    assert (middle_pu - low_pu) / (high_pu - low_pu) == pytest.approx(50 / 80, abs=0.03)


def test_a_bank_that_is_off_takes_no_step_down(program, tmp_path):
    case = changed(TOWN, "load", "pl=20 ql=-40") | network(swshunt=["ibus=2 modsw=1 vswhi=1.03 vswlo=0.98 n1=2 b1=20"])
    area = settled_after_one_line(program, tmp_path / "case", case)
    assert area["buses"][1]["vm_pu"] > 1.03 and not area["moves"]


def models_of(program, folder, suffix, exports):
    (first := folder / f"first.{suffix}").write_bytes(exports[0])
    with founded(program, folder, {"solo": first}) as centers:
        said = [centers["solo"][1].take(f"{cycle}.{suffix}", each) for cycle, each in enumerate(exports, 1)]
    return {submitted(line)[1] for line in said}


@open_bug("phase-shifter-between-steps-registers-a-model-each-cycle")
def test_an_angle_between_steps_needs_no_new_model(program, tmp_path):
    shifter = "ibus=1 jbus=2 ckt='P' x1_2=0.1 windv1=1 windv2=1 cod1=3 rma1=32 rmi1=-32 vma1=60 vmi1=40 ntp1=33"
    exports = [raw(TOWN | network(transformer=[f"{shifter} ang1={angle}"])) for angle in (1.31, 1.47)]
    promised(len(models_of(program, tmp_path, "raw", exports)) == 1, "each angle has its own model")


def test_an_estimators_mismatches_are_readings(program, tmp_path):
    def export(name, node, mw):
        values = of("SvInjection", TopologicalNode=f"#{node}", pInjection=mw, qInjection=0)
        case = valley(2, nodes=False)
        return packed((case.add("SvInjection", name, values, part="SV") if mw else case).files())

    states = [("First", "Glen", 3), ("Second", "Glen", 3), ("Third", "Peak", -5), ("Fourth", "Peak", 0)]
    (first := tmp_path / "first.zip").write_bytes(export(*states[0]))
    made_mw = []
    with founded(program, tmp_path, {"solo": first}) as centers:
        replica, watcher = centers["solo"]
        for cycle, state in enumerate(states, 1):
            submitted(watcher.take(f"{cycle}.zip", export(*state)))
            assert replica.outcome(cycle)["state"] == "published"
            made_mw.append(sum(unit["p_mw"] for unit in replica.get(f"/v1/solutions/{cycle}/area")["generators"]))
        assert sum("registered" in line for line in watcher.said) == 1
    assert [made_mw[-1] - mw for mw in made_mw] == pytest.approx([mw for *_, mw in states], abs=0.2)


@open_bug("voltage-limit-registers-a-model")
def test_a_voltage_limits_value_needs_no_new_model(program, tmp_path):
    cases = [valley().limit("Town-1", kv, "lowVoltage", "Voltage") for kv in (380, 381)]
    models = models_of(program, tmp_path, "zip", [packed(each.files()) for each in cases])
    promised(len(models) == 1, "each value has its own model")
