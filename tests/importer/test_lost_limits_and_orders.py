"""What a file or a list states holds in the published result."""

from math import inf, sqrt

import pytest
from cgmes_case import of, valley
from importing import areas, published
from raw_records import PLAIN, changed, network, raw

FORK = network(
    bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230", "ibus=3 baskv=230 ide=2"],
    load=["ibus=2 pl=100 ql=50", "ibus=3 pl=400"],
    generator=["ibus=1 pg=200 pt=9000 pb=0", "ibus=3 pg=300 pt=300 pb=200"],
    acline=["ibus=1 jbus=2 xpu=0.05", *(f"ibus=1 jbus=3 ckt='{name}' xpu=0.1 rate1=300 rate2=80" for name in "12")],
)
IIDM = """<network xmlns="http://www.powsybl.org/schema/iidm/1_10" id="N" caseDate="2027-01-01T00:00:00Z"
  forecastDistance="0" sourceFormat="test" minimumValidationLevel="STEADY_STATE_HYPOTHESIS"><substation id="S">{}
  </substation><line id="North" r="0" x="30" g1="0" b1="0" g2="0" b2="0" bus1="A" voltageLevelId1="VA" bus2="B"
  voltageLevelId2="VB"><currentLimits1 permanentLimit="350"><temporaryLimit name="T" value="600"/></currentLimits1>
  </line><hvdcLine id="Link" r="1" nominalV="320" convertersMode="SIDE_1_RECTIFIER_SIDE_2_INVERTER" maxP="900"
  activePowerSetpoint="50" converterStation1="CA" converterStation2="CB"/></network>""".format(
    "".join(
        f"""<voltageLevel id="V{bus}" nominalV="400" topologyKind="BUS_BREAKER"><busBreakerTopology><bus id="{bus}"/>
        </busBreakerTopology><vscConverterStation id="C{bus}" voltageRegulatorOn="true" lossFactor="1" {state}="{bus}"
        voltageSetpoint="410"><minMaxReactiveLimits minQ="-9" maxQ="9"/></vscConverterStation></voltageLevel>"""
        for bus, state in (("A", "connectableBus"), ("B", "bus"))
    )
)


def after_outages(program, folder, outages, *options):
    """The base case, and the state after each of them."""
    (folder / "case.raw").write_bytes(raw(FORK))
    (folder / "list.con").write_text(
        "".join(f"CONTINGENCY C{n}\n{each}\nEND\n" for n, each in enumerate(outages)) + "END\n"
    )
    program.succeed("import", folder / "case.raw", folder / "study", "--outages", folder / "list.con", *options)
    with published(program, folder / "study", "--slack", "reference") as federation:
        (base,) = areas(federation)
        keys = (each["key"] for each in sorted(base["contingencies"], key=lambda each: each["id"]))
        return [base, *(federation.replicas[0].get(f"/v1/solutions/1/area?contingency={key}") for key in keys)]


def test_a_statement_takes_a_plant_below_its_pmin(program, tmp_path):
    changes = {"BY 100 PERCENT": 0, "BY 50 PERCENT": 150, "BY 300 MW": 0, "BY 400 MW": 0, "BY 50 MW": 250}
    outages = ["SET BUS 3 GENERATION TO 0 MW", *(f"DECREASE BUS 3 GENERATION {change}" for change in changes)]
    _, *states = after_outages(program, tmp_path, outages)
    assert [state["generators"][1]["p_mw"] for state in states] == pytest.approx([0, *changes.values()])


def test_a_load_that_is_moved_keeps_its_mvar_and_is_not_lost(program, tmp_path):
    outages = [f"OPEN LINE FROM BUS 1 TO BUS 2\nMOVE {mw} MW LOAD FROM BUS 2 TO BUS 3" for mw in (100, 60)]
    base, *states = after_outages(program, tmp_path, outages)
    for state, mw in zip(states, (100, 60), strict=True):
        lines_mvar = sum(each["q_to_mvar"] for each in state["branches"] if each["to_name"] == "B3")
        assert state["generators"][1]["q_mvar"] - lines_mvar == pytest.approx(mw / 2, abs=0.1)
        assert state["lost_load_mw"] == pytest.approx(100 - mw)
    assert sum(row["lost_load_mw"] for row in base["losses"]) == pytest.approx(40)


def test_an_outage_rating_holds_though_it_is_the_lower(program, tmp_path):
    base, _ = after_outages(program, tmp_path, ["OPEN LINE FROM BUS 1 TO BUS 3 CKT 1"], "--outage-rating", 2)
    assert [(each["name"], each["limit"]) for each in base["violations"]] == [("L-1-3-2", 80)]


def test_a_winding_that_is_rated_only_abroad_is_judged_at_home(read):
    case = changed(changed(PLAIN, "bus", "area=2"), "transformer", "wdg3rate1=50", row=0)
    model, name = read(raw(case).replace(b"0,100,35", b"0,100,35,1"), own=True, area=1), "T-3-4-5-1 winding 3"
    kv = float(model.row("bus", "T-3-4-5-1 star")["base_kv"])
    assert model.limits(name, "tie") == {(end, "A", inf): pytest.approx(50e3 / kv / sqrt(3)) for end in ("from", "to")}


@pytest.mark.parametrize(("circuit", "revision"), [(" A", 33), (" A", 34), ("a", 35)])
def test_a_tie_has_one_public_name_however_its_circuit_is_spelled(read, circuit, revision):
    case = changed(PLAIN, "bus", "area=2", row=1)
    case = raw(changed(changed(case, "acline", "ckt='?'"), "transformer", "ckt='?'"), revision).replace(
        b"?", circuit.encode()
    )
    ties = read(case, own=True, area=2).rows("tie")
    assert [tie["boundary"] for tie in ties] == ["L-1-2-A", "T-2-4-A"]
    old = [tie["name"] for tie in ties]
    assert [tie.get("former_boundary") or tie["boundary"] for tie in ties] == old
    assert [tie["boundary"] for tie in read(case, own=True, area=2, boundaries=old).rows("tie")] == old


def test_a_tap_that_watches_the_far_end_of_its_tie_is_held(program, tmp_path):
    case = changed(FORK, "bus", "area=2", row=1) | network(
        transformer=["ibus=1 jbus=2 ckt='T' x1_2=0.1 cod1=1 cont1=2"]
    )
    (tmp_path / "case.raw").write_bytes(raw(case))
    program.succeed("import", tmp_path / "case.raw", tmp_path / "study")
    with published(program, tmp_path / "study", "--settle") as federation:
        assert {device["status"] for area in areas(federation) for device in area["devices"]} == {"held"}


def test_cgmes_identifiers_may_differ_by_a_blank(read):
    files = valley(2, nodes=False).files()
    padded = {name: text.replace('_Glen"', '_Glen+"').replace('_Glen-level"', '_Glen"') for name, text in files.items()}
    assert read(padded).rows("bus") == read(files).rows("bus")


def test_no_fault_is_traced_through_a_network_without_breakers(read):
    assert read(valley(), faults=["busbar"]).outage_ids() == {"Upper", "Lower", "Dam", "Peak", "Glen"}
    case = valley().place("Mill").line("East", "Peak", "Mill").line("West", "Mill", "Glen")
    model = read(case.place("Bay", beside="Glen").switch("Coupler", "Glen", "Bay"))
    assert model.outage_ids() == {"Upper", "Lower", "Dam", "East", "West"} and model.lists("not traced", "East")


def test_a_temporary_limit_without_a_duration_leaves_the_permanent_one(read):
    assert read(IIDM.encode()).limits("North") == {("from", "A", inf): 350}


def test_a_converter_holds_its_voltage_without_its_line(read):
    case = valley().dc_line("Peak", "Glen", 100).disconnect("Cable-dc1")
    case.set("Receiver", of("VsConverter", qPccControl="@Kind.voltagePcc", targetUpcc=410))
    for model, name in ((read(case), "Receiver"), (read(IIDM.encode()), "CB")):
        assert [unit["name"] for unit in model.rows("gen") if unit["name"] != "Dam"] == [name]
        assert model.numbers("gen", name, "status", "regulates", "vg_pu", "pg_mw") == [1, 1, 1.025, 0]
