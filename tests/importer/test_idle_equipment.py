"""What an export has at rest stays so, until a study or a forecast puts it to work as an export would."""

import subprocess
from pathlib import Path

import pytest
from assessing import assert_alike, assert_studies_equal_exports, studied, violated
from cgmes_case import of, packed, valley
from founding import founded, own_flows, submitted
from importing import flows_in, imported
from sample_networks import COUPLER, ucte
from studying import HEADER, tomorrow

from harness.replica import PATIENCE_S


@pytest.mark.parametrize("is_open", [True, False])
def test_a_study_that_closes_a_breaker_connects_its_load(program, tmp_path, is_open):
    case = valley().place("Bay", beside="Glen", busbar=False).switch("Feeder", "Glen", "Bay", is_open)
    content = packed(case.load("Mill", "Bay", 100).files())
    with imported(program, tmp_path / "valley.zip", content, "--areas", 1) as federation:
        flows = flows_in([studied(federation.replicas[0], changes=HEADER + "switch,Feeder,status,1\n")])
    sent_mw = flows["Upper"][0] + flows["Lower"][0]
    assert sent_mw > 400, f"the lines carry {sent_mw:.0f} MW for 400 MW of load"


@pytest.mark.parametrize("mw", [b"0.0", b"0.1"])
def test_a_forecast_loads_a_node_that_draws_nothing_now(program, tmp_path, mw):
    (first := tmp_path / "first.uct").write_bytes(by_day := ucte().partition(b"##R")[0])
    with founded(program, tmp_path, {"solo": first}) as centers:
        replica, watcher = centers["solo"]
        submitted(watcher.take("1.uct", by_day.replace(b"400.00   400.0", b"400.00     " + mw)))
        assert replica.outcome(1)["state"] == "published"
        replica.succeed(
            "PUT", f"/v1/forecast?for={(time := tomorrow())}", f"{HEADER}load,BTOWN_12_load,p,400\n".encode()
        )
        area = studied(replica, forecast_for=time)
    assert COUPLER in violated(area), f"the coupler is not overloaded: {flows_in([area])}"


DEVICES = {
    "load": lambda case: case.load("Mill", "Bay", 100, 20),
    "shunt": lambda case: case.shunt("Bank", "Bay", 80),
    "unit": lambda case: case.unit("Gas", "Bay", 120).control("Gas", "Gas-1", 408),
    "compensator": lambda case: case.compensator("Static", "Bay", mvar=40),
    "converter": lambda case: case.dc_line("Bay", "Peak", 90, "CsConverter"),
    "voltage source": lambda case: case.dc_line("Glen", "Far", 90).set("Sender", of("VsConverter", targetQpcc=-60)),
}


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
