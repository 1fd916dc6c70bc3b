"""Switching a bay in a study, or giving an idle unit an output, has the result of an export in that state."""

import subprocess
from pathlib import Path

import pytest
from cgmes_case import of, packed, valley
from founding import founded, own_flows, submitted
from importing import areas, flows_in, imported, published
from raw_records import network
from studying import tomorrow
from test_idle_equipment import HEADER, studied
from test_lost_in_import import FEEDERS, study_of
from test_side_effects_of_imports import STATION
from test_ucte_columns import ucte

from harness.replica import PATIENCE_S

DEVICES = {
    "load": lambda case: case.load("Mill", "Bay", 100, 20),
    "shunt": lambda case: case.shunt("Bank", "Bay", 80),
    "unit": lambda case: case.unit("Gas", "Bay", 120).control("Gas", "Gas-1", 408),
    "compensator": lambda case: case.compensator("Static", "Bay", mvar=40),
    "converter": lambda case: case.dc_line("Bay", "Peak", 90, "CsConverter"),
    "voltage source": lambda case: case.dc_line("Glen", "Far", 90).set("Sender", of("VsConverter", targetQpcc=-60)),
}


def assert_alike(found, expected):
    assert found == {name: pytest.approx(flow, abs=0.02) for name, flow in expected.items()}


def powers(area):
    return flows_in([area]) | {unit["name"]: [unit["p_mw"], unit["q_mvar"]] for unit in area["generators"]}


def assert_studies_equal_exports(program, folder, breaker, exports):
    """`exports` has the breaker open, and then closed."""
    exported, switched = {}, {}
    for status, content in enumerate(exports):
        with imported(program, folder / f"export-{status}", content, "--areas", 1) as federation:
            [area] = areas(federation)
            assert not [each for each in area["cautions"] if each["level"] == "alarm"]
            exported[status] = powers(area)
            changes = f"{HEADER}switch,{breaker},status,{1 - status}\n"
            switched[1 - status] = powers(studied(federation.replicas[0], changes=changes))
    names = exported[1]  # The other may have a converter as a further unit.
    assert any(exported[0][name] != pytest.approx(exported[1][name], abs=1) for name in names)
    for status in exported:
        assert_alike(*({name: each[status][name] for name in names} for each in (switched, exported)))


@pytest.mark.parametrize("device", DEVICES)
def test_a_bay_in_cgmes(program, tmp_path, device):
    def export(is_open):
        bay, busbar = ("Far", "Peak") if device == "voltage source" else ("Bay", "Glen")
        case = valley().place(bay, beside=busbar, busbar=False).switch("Feeder", busbar, bay, is_open)
        return packed(DEVICES[device](case).files())

    assert_studies_equal_exports(program, tmp_path, "Feeder", [export(True), export(False)])


@pytest.mark.parametrize("device", ["S1VL2_LD2", "S1VL2_SHUNT", "S2VL1_GTH1", "S4VL1_SVC", "S2VL1_VSC2"])
def test_a_bay_in_iidm(program, tmp_path, device):
    script, breaker = Path(__file__).with_name("write_switched_bay.py"), f"{device}_BREAKER"
    subprocess.run([program.importers_python, script, tmp_path, breaker], check=True, timeout=PATIENCE_S)
    exports = [(tmp_path / f"{state}.xiidm").read_bytes() for state in ("open", "closed")]
    assert_studies_equal_exports(program, tmp_path, breaker, exports)


def test_a_forecast_starts_a_ucte_unit_that_makes_nothing_now(program, tmp_path):
    running = ucte().partition(b"##R")[0].replace(b" 0 2 400.00", b" 0 0 400.00")
    running = running.replace(b"     0.0  -200.0    50.0   -50.0", b"")  # One with a range is never idle.
    (first := tmp_path / "first.uct").write_bytes(running)
    with founded(program, tmp_path, {"solo": first}) as centers:
        replica, watcher = centers["solo"]
        _, model = submitted(watcher.take("1.uct", running.replace(b"-100.0", b"   0.0")))
        idle = own_flows(centers, 1)
        forecast = f"{HEADER}gen,BTOWN_11_generator,pg,100\n".encode()
        replica.succeed("PUT", f"/v1/forecast?for={(time := tomorrow())}", forecast)
        foreseen = flows_in([studied(replica, forecast_for=time)])
        assert submitted(watcher.take("2.uct", running))[1] == model
        assert_alike(foreseen, own_flows(centers, 2))
    line = "BHILL_12 BTOWN_11 1"
    assert idle[line][0] - foreseen[line][0] == pytest.approx(100, abs=0.1)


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
