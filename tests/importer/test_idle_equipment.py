"""What an export has at rest stays so, until a study or a forecast puts it to work."""

import pytest
from cgmes_case import packed, valley
from founding import founded, own_flows, submitted
from importing import flows_in, imported
from open_bugs import promised
from raw_records import LINK, changed, raw, record
from studying import done, tomorrow
from test_lost_in_import import FEEDERS, iidm, violated
from test_namesakes_and_mixed_loads import control, neighbours, trigger
from test_ucte_columns import COUPLER, ucte

HEADER = "table,element,field,value\n"


def studied(replica, **order):
    return replica.get(f"/v1/studies/{done(replica, snapshot=1, **order)['study']}/area")


@pytest.mark.parametrize("is_open", [trigger(True), control(False)])
def test_a_study_that_closes_a_breaker_connects_its_load(program, tmp_path, is_open):
    case = valley().place("Bay", beside="Glen", busbar=False).switch("Feeder", "Glen", "Bay", is_open)
    content = packed(case.load("Mill", "Bay", 100).files())
    with imported(program, tmp_path / "valley.zip", content, "--areas", 1) as federation:
        flows = flows_in([studied(federation.replicas[0], changes=HEADER + "switch,Feeder,status,1\n")])
    sent_mw = flows["Upper"][0] + flows["Lower"][0]
    promised(sent_mw > 400, f"the lines carry {sent_mw:.0f} MW for 400 MW of load")


@pytest.mark.parametrize("mw", [trigger(b"0.0"), control(b"0.1")])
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
    promised(COUPLER in violated(area), f"the coupler is not overloaded: {flows_in([area])}")


@pytest.mark.parametrize("far_type", [trigger(4), control(1)])
def test_a_dc_line_from_another_area_needs_a_live_bus_there(program, tmp_path, far_type):
    case = changed(FEEDERS, "load", "pl=100") | changed(LINK, "vscdc", "ibus1=4 ibus2=3")
    case["bus"] += [record(f"ibus=4 baskv=230 area=2 ide={far_type}"), record("ibus=5 baskv=230 area=2 ide=3")]
    case["acline"].append(record(f"ibus=4 jbus=5 xpu=0.01 stat={int(far_type == 1)}"))
    case["generator"].append(record("ibus=5 pg=50 pt=2000 pb=0"))
    (file := tmp_path / "case.raw").write_bytes(raw(case))
    with founded(program, tmp_path, {"solo": file}, by_area=True) as centers:
        submitted(centers["solo"][1].take("1.raw", raw(case)))
        delivered_mw = 100 - own_flows(centers, 1)["L-1-3-1"][0]
    promised(delivered_mw == pytest.approx(50 * (far_type == 1), abs=0.1), f"it delivers {delivered_mw:.0f} MW")


@pytest.mark.parametrize("mw", [trigger(100), control(0)])
def test_a_line_to_an_outsider_that_is_off_darkens_nothing_here(program, tmp_path, mw):
    content = iidm(
        '<generator id="Dam" energySource="OTHER" minP="0" maxP="900" voltageRegulatorOn="true" targetP="300" '
        'targetV="400" bus="A" connectableBus="A"><minMaxReactiveLimits minQ="-300" maxQ="300"/></generator>',
        '<load id="Town" loadType="UNDEFINED" p0="300" q0="10" bus="B" connectableBus="B"/>'
        f'<danglingLine id="Out" p0="{mw}" q0="0" r="1" x="5" g="0" b="0" ucteXnodeCode="X1" connectableBus="B"/>',
    )
    (file := tmp_path / "case.xiidm").write_bytes(content)
    with founded(program, tmp_path, {"solo": file}) as centers:
        replica, watcher = centers["solo"]
        submitted(watcher.take("1.xiidm", content.replace(b"2027-01-01", b"2020-01-01")))
        assert own_flows(centers, 1)["Out"] == [0, 0]
        cautions = replica.get("/v1/solutions/1/area")["cautions"]
    alarms = [each["message"] for each in cautions if each["level"] == "alarm"]
    promised(not alarms, f"it says {alarms}")


@pytest.mark.parametrize("further", [trigger([]), control(["ibus=4 pg=1 pt=2 pb=0"])])
def test_a_unit_at_zero_away_from_the_swing_bus_shares_no_slack(program, tmp_path, further):
    case = changed(changed(FEEDERS, "bus", "area=2 ide=2"), "load", "pl=90")
    case["bus"].append(record("ibus=4 baskv=230 area=2 ide=2"))
    case["acline"].append(record("ibus=3 jbus=4 xpu=0.1"))
    case["generator"] += map(record, ["ibus=3 pg=0 pt=1000 pb=0", *further])
    with neighbours(program, tmp_path, raw(case)) as centers:
        for _, watcher in centers.values():
            submitted(watcher.take("1.raw", raw(case)))
        tie_mw = abs(own_flows(centers, 1)["L-1-3-1"][0])
    promised(tie_mw > 87, f"the tie carries {tie_mw:.0f} of 90 MW")
