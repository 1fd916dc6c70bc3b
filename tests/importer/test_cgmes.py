"""The model of a CGMES export is the network that its files describe."""

import re
from math import inf

import pytest
from assessing import imported_area, regulating_taps
from cgmes_case import of, packed, valley
from feeders import edited, write_feeders
from importing import areas, published

OUT = of("Equipment", inService=False)


def with_bay(case=None, **switch):
    """A third line, Side, behind the switch Gate."""
    case = (case or valley()).place("Bay", beside="Peak", busbar=False)
    return case.switch("Gate", "Peak", "Bay", **switch).line("Side", "Bay", "Glen")


def with_transformer(case=None, kv=110):
    return (case or valley()).place("Mill", kv).transformer("Bank", "Glen", "Mill").load("Saw", "Mill", 20)


@pytest.mark.parametrize("kind", ["Fuse", "DisconnectingCircuitBreaker", "Jumper", "Recloser"])
@pytest.mark.parametrize("is_open", [False, True])
def test_every_class_of_switch_is_one(read, kind, is_open):
    model = read(with_bay(valley(2), kind=kind, is_open=is_open))
    assert model.numbers("switch", "Gate", "status") == [int(not is_open)]


def test_an_object_counts_without_its_optional_attributes(read):
    case = with_transformer(with_bay()).ratio_tap("Tap", "Bank-end1", 3).limit("Upper-1", 200)
    whole = read(case)
    case.set("Gate", of("Equipment", EquipmentContainer=None), "EQ").set("Tap", of("TapChanger", neutralU=None), "EQ")
    case.set("Upper-1-set-patlNone", of("IdentifiedObject", name=None), "EQ")
    assert read(case.set("Tap", of("TapChanger", controlEnabled=None))) == whole


@pytest.mark.parametrize("is_later", [False, True])
def test_what_is_out_of_service_is_off(read, is_later):
    case = with_transformer(with_bay()).unit("Spare", "Glen", 40).unit("Old", "Glen", 9).shunt("Cap", "Glen", 50)
    first = case.files()
    off = {"Lower": "branch", "Bank": "branch", "Gate": "switch", "Saw": "load", "Spare": "gen", "Cap": "shunt"}
    for name in (*off, "Old-plant"):
        case.set(name, OUT)
    model = read(first, case.files("SSH")) if is_later else read(case)
    assert {model.row(table, name)["status"] for name, table in (off | {"Old": "gen"}).items()} == {"0"}
    assert read(case.set("Upper", OUT).set("Side", OUT).set("Town", OUT)).refuses("every line and load")


@pytest.mark.parametrize("text", ["\n  true\n", " 1 ", "True"])
def test_a_flag_may_have_blanks_round_it(read, text):
    assert read(with_bay(is_open=text)) == read(with_bay(is_open=True))
    assert read(with_bay(is_open="yes")).refuses("Switch.open", "Gate")


@pytest.mark.parametrize("parts", [["SSH"], ["EQ", "SSH"]])
def test_an_identifier_may_be_a_urn(read, parts):
    urns = {
        name: text.replace('rdf:ID="_', 'rdf:about="#_').replace('"#_', '"urn:uuid:')
        for name, text in valley().files(*parts).items()
    }
    assert read(valley().files() | urns) == read(valley())


def test_of_several_limit_sets_the_strictest_holds_for_each_duration(read):
    case = valley().limit("Upper-1", 150, group="summer").limit("Upper-1", 260, "tatl", seconds=900, group="summer")
    case.limit("Upper-1", 180, group="winter").limit("Upper-1", 220, "tatl", seconds=1200, group="winter")
    case.limit("Upper-1", 90, quantity="ApparentPower", group="stability")
    expected = {("from", "A", inf): 150, ("from", "A", 1200): 150, ("from", "A", 900): 220, ("from", "MVA", inf): 90}
    assert read(case).limits("Upper") == expected


def test_a_set_of_temporary_limits_adds_to_the_permanent_one(read):
    case = valley().limit("Upper-2", 150).limit("Upper-2", 200, "tatl", seconds=900, group="emergency")
    assert read(case).limits("Upper") == {("to", "A", inf): 150, ("to", "A", 900): 200}


def test_a_limit_on_a_whole_transformer_or_a_breaker_holds_or_is_listed(read):
    case = with_transformer(with_bay()).limit("Bank", 150, quantity="ApparentPower").limit("Gate-2", 200)
    case.place("Yard", beside="Glen").switch("Coupler", "Glen", "Yard").load("A", "Yard", 1).load("B", "Yard", 1)
    model = read(case.limit("Coupler-1", 100).limit("Lower-1", 900, "tc"))
    assert model.limits("Bank") == {("from", "MVA", inf): 150, ("to", "MVA", inf): 150}
    assert model.limits("Side") == {("from", "A", inf): 200}
    assert model.limits("Coupler") == {("from", "A", inf): 100} and model.lists("kind tc", "Lower")


@pytest.mark.parametrize("version", [2, 3])
def test_a_voltage_limit_holds_at_its_own_node(read, version):
    case = valley(version).place("Yard", beside="Glen").line("Side", "Peak", "Yard")
    case.limit("Glen-1", 380, "lowVoltage", "Voltage").limit("Yard-1", 396, "lowVoltage", "Voltage")
    case.limit("Yard-1", 412, "highVoltage", "Voltage").set("Peak-level", of("VoltageLevel", lowVoltageLimit=392), "EQ")
    model = read(case.place("Annex").switch("Link", "Annex", "Peak"))
    for name, limits in {"Glen": [0.95, 0], "Yard": [0.99, 1.03], "Peak": [0.98, 0]}.items():
        assert model.numbers("bus", name, "vmin_pu", "vmax_pu") == limits


@pytest.mark.parametrize("stated", [{"pConstantImpedance": 1, "exponentModel": False}, {"pVoltageExponent": 2}])
def test_a_loads_characteristic_may_leave_out_its_zeros(read, stated):
    case = valley().add("LoadResponseCharacteristic", "Heat", of("LoadResponseCharacteristic", **stated))
    model = read(case.set("Town", of("EnergyConsumer", LoadResponse="#Heat"), "EQ"))
    assert model.numbers("load", "Town", "p_impedance", "p_current", "q_impedance") == [1, 0, 0]


def dc_powers(model, column="p_mw"):
    """What the converters feed in at Peak and at Glen."""
    rows = {model.name("bus", row["bus"]): row for row in model.rows("dc_terminal")}
    return pytest.approx([float(rows[bus][column]) * int(rows[bus]["status"]) for bus in ("Peak", "Glen")], abs=0.01)


def test_a_dc_line_follows_the_targets_of_its_modes_and_no_others(read):
    case = valley().dc_line("Peak", "Glen", 200).set("Sender", of("ACDCConverter", targetUdc=None))
    assert dc_powers(read(case.set("Receiver", of("ACDCConverter", targetPpcc=None)))) == [-200, 200]
    case = valley().dc_line("Glen", "Peak", -100).set("Receiver", of("ACDCConverter", targetPpcc=250))
    assert dc_powers(read(case)) == [-100, 100]
    case = valley().dc_line("Peak", "Glen", 70, "CsConverter")
    assert dc_powers(read(case.set("Sender", of("CsConverter", pPccControl="@Kind.dcCurrent", targetIdc=500)))) == [
        -200,
        200,
    ]
    case = valley().dc_line("Peak", "Glen", 200).set("Sender", of("VsConverter", pPccControl="@Kind.phasePcc"))
    assert read(case).refuses("Sender", "--hold-controls")
    assert dc_powers(read(case, hold_controls=True)) == [-200, 200]


@pytest.mark.parametrize("terminal", ["Cable-dc2", "Sender-dc1", "Blade-dc1", "Receiver-earth-dc1"])
def test_a_dc_line_that_is_open_anywhere_carries_nothing(read, terminal):
    case = valley().dc_line("Peak", "Glen", 200).dc_element("DCBreaker", "Blade", "Sender-pole", "Outlet")
    case.dc_element("DCLineSegment", "Cable", "Outlet", "Receiver-pole")
    assert dc_powers(read(case)) == [-200, 200]
    assert dc_powers(read(case.disconnect(terminal))) == [0, 0]


def test_a_converter_makes_the_reactive_power_that_it_is_set_to(read):
    case = valley().dc_line("Peak", "Glen", 200).set("Receiver", of("ACDCConverter", q=-10))
    case.set("Receiver", of("VsConverter", qPccControl="@Kind.powerFactorPcc", targetPowerFactorPcc=0.8))
    assert dc_powers(read(case), "q_mvar") == [0, 150]
    case = valley().place("Valves").transformer("Feeder", "Glen", "Valves", ohms=80).dc_line("Peak", "Valves", 200)
    case.set("Receiver", of("ACDCConverter", PccTerminal="#Feeder-1"), "EQ")
    _, inverter = read(case.set("Receiver", of("VsConverter", targetQpcc=-50))).rows("dc_terminal")
    assert float(inverter["q_mvar"]) == pytest.approx(50 + 80 * (200**2 + 50**2) / 400**2)


def test_a_converters_senseless_setpoint_does_not_leave_the_last_in_force(read):
    case = valley().dc_line("Peak", "Glen", 200)
    first = case.set("Receiver", of("VsConverter", qPccControl="@Kind.voltagePcc", targetUpcc=404)).files()
    later = read(first, case.set("Receiver", of("VsConverter", targetUpcc=-1)).files("SSH"))
    assert later == read(case) and later.lists("senseless", "Receiver")


def test_an_infeed_without_a_range_keeps_its_output(read):
    case = valley().injection("Embedded", "Glen", -20)
    values, state = of(kind := "PowerElectronicsConnection", minQ=-20, maxQ=30), of(kind, p=-50, q=0)
    model = read(case.element(kind, "Solar", ["Glen"], values, state).control("Solar", "Glen-1", 408))
    assert model.numbers("gen", "Embedded", "pmin_mw", "pg_mw", "pmax_mw") == [0, 20, 0]
    assert model.numbers("gen", "Solar", "pg_mw", "pmax_mw", "qmax_mvar", "regulates", "vg_pu") == [50, 0, 30, 1, 1.02]


def test_a_unit_of_fixed_output_keeps_whatever_output_it_is_given(program, tmp_path):
    (file := tmp_path / "case.zip").write_bytes(packed(valley().injection("Wind", "Glen", -200).files()))
    program.succeed("import", file, study := tmp_path / "study")
    assert "outside PMIN" not in program.succeed("check", study / "case.csv")
    (study / "snapshots/1.csv").write_text("table,element,field,value\ngen,Wind,pg,20\ngen,Dam,pg,100\n")
    with published(program, study, "--areas", 1) as federation:
        [area] = areas(federation)
    assert next(unit["p_mw"] for unit in area["generators"] if unit["name"] == "Wind") == pytest.approx(20)


def test_one_reactive_limit_holds_without_the_other(read):
    model = read(valley().set("Dam", of("SynchronousMachine", minQ=None, maxQ=40), "EQ"))
    assert model.numbers("gen", "Dam", "qmin_mvar", "qmax_mvar") == [-inf, 40]


def test_what_is_said_to_be_idle_is(read):
    case = valley(2).unit("Old", "Glen", 200).load("Mine", "Glen", 5).set("Mine", of("EnergyConsumer", pfixed=70), "EQ")
    del case.parts["SSH"]["Old"], case.parts["SSH"]["Mine"]
    model = read(case)
    assert model.lists("idle", "Old") and model.numbers("gen", "Old", "pg_mw") == [0]
    assert model.lists("idle", "Mine") and model.numbers("load", "Mine", "p_mw") == [0]


def test_the_stated_reference_holds_at_no_output(read):
    model = read(valley().unit("Wind", "Glen", 20).set("Dam", of("RotatingMachine", p=0)))
    assert [row["name"] for row in model.rows("bus") if row["reference"] == "1"] == ["Peak"]


@pytest.mark.parametrize("line", ["Upper", "Lower"])
def test_a_control_watches_its_busbar_whatever_is_switched_off_there(read, line):
    case = valley(2, nodes=False).element("BusbarSection", "Bar", ["Glen"]).control("Dam", "Bar-1", 404)
    model = read(case.disconnect(f"{line}-1", f"{line}-2", "Town-1"))
    assert model.numbers("gen", "Dam", "regulates", "regulated_bus") == [1, int(model.row("bus", "Glen")["number"])]


def test_a_compensator_keeps_its_slope_if_it_regulates_alone(read):
    case = valley().compensator("SVC", "Glen", slope=0.04).control("SVC", "SVC-1", 404)
    assert read(case).numbers("gen", "SVC", "slope_pu", "regulates") == [0.01, 1]
    assert read(case.control("Dam", "Glen-1", 404)).lists("slopes", "SVC")


def test_a_compensator_takes_only_its_own_flow_target_as_its_output(read):
    case = valley().compensator("SVC", "Glen", mvar=160)
    assert read(case.control("SVC", "SVC-1", -70, "reactivePower")).numbers("gen", "SVC", "qg_mvar") == [70]
    assert read(case.control("SVC", "Upper-2", 50, "reactivePower")).refuses("SVC", "--hold-controls")
    assert read(case, hold_controls=True).numbers("gen", "SVC", "qg_mvar") == [160]


def test_each_tap_changer_stands_where_the_ssh_says(read):
    case = with_transformer().ratio_tap("High", "Bank-end1", 4.4).ratio_tap("Low", "Bank-end2", 2.2, percent=2)
    model = read(case.phase_tap("Angle", "Bank-end1", -2.4, degrees=2).shunt("Cap", "Glen", 100, sections=1.4))
    assert model.step("Bank ratio", "ratio") == pytest.approx(1.044)
    assert model.step("Bank ratio 2", "ratio") == pytest.approx(1 / 1.044)
    assert model.step("Bank phase", "shift_deg") == pytest.approx(-4.8)
    assert model.numbers("shunt", "Cap", "position", "b_mvar") == [1, 40]


def test_a_network_may_have_many_transformers(read):
    case = with_transformer()
    for index in range(600):
        case.transformer(f"Bank{index}", "Glen", "Mill")
    assert len(read(case).rows("branch")) == 603


def test_a_tap_table_with_a_gap_is_refused(read):
    case = with_transformer().add("PhaseTapChangerTable", "Table")
    case.tap("Angle", "Bank-end1", 4, "PhaseTapChangerTabular", PhaseTapChangerTable="#Table")
    for step in range(-6, 7):
        values = of(kind := "PhaseTapChangerTablePoint", PhaseTapChangerTable="#Table", angle=step / 2)
        case.add(kind, f"Row{step}", values | of("TapChangerTablePoint", step=step))
    assert read(case).step("Bank phase", "shift_deg") == 2
    del case.parts["EQ"]["Row-3"]
    assert read(case).refuses("lacks or repeats a step", "Angle")


def test_a_phase_shifter_keeps_only_a_flow_that_is_its_own(read):
    case = valley().place("Mid").transformer("Shifter", "Peak", "Mid").line("Side", "Mid", "Glen")
    case.phase_tap("Angle", "Shifter-end1", 0)
    model = read(case.control("Angle", "Side-1", 100, "activePower", band=20))
    assert model.row("tap", "Shifter phase")["end"] == "to"
    assert model.numbers("tap", "Shifter phase", "regulates", "low", "high") == [1, -110, -90]
    model = read(case.control("Angle", "Lower-1", 100, "activePower", band=20))
    assert model.numbers("tap", "Shifter phase", "regulates") == [0] and model.lists("left out", "Angle")


def test_an_estimators_injection_flows_into_its_bus(read):
    values = of("SvInjection", TopologicalNode="#Glen", pInjection=40, qInjection=-5)
    model = read(valley(2, nodes=False).add("SvInjection", "Rest", values, part="SV"))
    assert model.numbers("bus", "Glen", "pd_mw", "qd_mvar") == [-40, 5] and model.lists("SvInjection", "Rest")


def test_equipment_that_the_model_lacks_is_refused_by_name(read):
    assert read(with_bay(kind="Cut", is_open=True)).refuses("Cut Gate")
    assert read(valley().element("Clamp", "Tee", ["Glen"])).refuses("Clamp Tee")
    assert read(valley().element("acme:Flywheel", "Wheel", ["Glen"])).refuses("Flywheel Wheel")
    values = of("EquivalentBranch", r=3, x=30, r21=3, x21=45) | of("ConductingEquipment", BaseVoltage="#kv400")
    assert read(valley().element("EquivalentBranch", "Rest", ["Peak", "Glen"], values)).refuses("Rest", "direction")


def test_two_objects_with_one_identifier_are_refused(read):
    files = valley().line("Lower", "Peak", "Glen", 50).files()
    assert read({name: text.replace("_Lower", "_Upper") for name, text in files.items()}).refuses("x of Upper")


def test_an_equivalents_setpoint_gives_way_to_a_machines(read):
    case = valley().element(
        kind := "ExternalNetworkInjection", "Grid", ["Peak"], of(kind, minP=0, maxP=9), of(kind, p=0, q=0)
    )
    model = read(case.control("Grid", "Grid-1", 380))
    assert model.numbers("gen", "Grid", "vg_pu") == [1.01] and model.lists("gives way", "Grid")


def test_an_attribute_that_is_not_read_is_named(read):
    model = read(valley().set("Town", of("EnergyConsumer", customerCount=9) | of("acme:Load", boost=2), "EQ"))
    assert model.lists("EnergyConsumer.customerCount", "Town") and model.lists("Load.boost")


@pytest.mark.parametrize("name", ["Dam-control", "BE-X", "Wind", "Side-1", "Upper-1-set-patlNone", "Lower"])
def test_a_later_ssh_must_state_what_the_last_did(read, name):
    case = (
        with_bay().point("X", 100).line("Out", "Glen", "X").disconnect("Side-1").limit("Upper-1", 200).set("Lower", OUT)
    )
    case.element("EnergySource", "Wind", ["Glen"], state=of("EnergySource", activePower=-80, reactivePower=0))
    first = case.files()
    del case.parts["SSH"]["Upper-2"]
    assert read(first, case.files("SSH")) == read(first)
    del case.parts["SSH"][name]
    assert read(first, case.files("SSH")).refuses("no longer stated", name)


def test_a_breaker_that_opens_within_a_bus_needs_a_new_topology(read):
    case = valley(2, nodes=False).switch("Gate", "Peak", "Peak")
    first = case.files()
    case.set("Gate", of("Switch", open=True))
    assert read(first, case.files("SSH")).refuses("Gate", "export the TP")
    assert read(first, case.files("SSH", "TP"), case.files("SSH")) == read(first)


def test_a_later_topology_gives_what_a_fresh_import_does(read):
    moved = valley(2, nodes=False).set("Town-1", of("Terminal", TopologicalNode="#Peak"), "TP")
    assert read(valley(2, nodes=False), moved.files("SSH", "TP"), moved.files("SSH")) == read(moved)


MANIFEST = """<rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns:dcat="http://www.w3.org/ns/dcat#">
<dcat:Catalog rdf:about="urn:uuid:1"/>
<dcat:Dataset rdf:about="urn:uuid:2"><dcat:keyword>EQ</dcat:keyword></dcat:Dataset>
</rdf:RDF>"""


def test_files_without_a_network_change_nothing(read):
    measured = valley()
    measured.parts["EQ"].clear()
    measured.add("Analog", "Meter", of("Measurement", PowerSystemResource="#Upper"))
    extras = {"manifest.xml": MANIFEST, "report.xml": "<report/>"}
    extras["OP.xml"] = measured.text("EQ").replace("CoreEquipment", "Operation")
    for name, text in extras.items():
        assert read(valley().files() | {name: text}) == read(valley())
        assert read(valley(), valley().files("SSH") | {name: text}) == read(valley())


def test_the_nodes_of_cgmes_2_may_be_a_file_of_their_own(read):
    core, nodes = valley(2), valley(2)
    nodes.parts["EQ"] = {name: core.parts["EQ"].pop(name) for name in ("Peak-node", "Glen-node")}
    core.nodes = False
    operation = re.sub(r"<md:Model.profile>[^<]*Core[^<]*</md:Model.profile>", "", nodes.text("EQ"))
    assert read(core.files() | {"nodes.xml": operation}) == read(valley(2))


def test_an_export_may_be_in_utf_16(read):
    assert read({name: text.encode("utf-16") for name, text in valley().files().items()}) == read(valley())


def test_two_files_of_one_kind_for_one_network_are_refused(read):
    old = valley().set("Town", of("EnergyConsumer", p=200)).set("Upper", of("ACLineSegment", x=20), "EQ")
    for part in ("SSH", "EQ"):
        assert read(valley().files() | {"old.xml": old.text(part)}).refuses("old.xml", f"BE_{part}.xml")
    assert read({"a.zip": packed(valley().files()), "b.zip": packed(valley().files())}) == read(valley())


def test_cgmes_identifiers_may_differ_by_a_blank(read):
    files = valley(2, nodes=False).files()
    padded = {name: text.replace('_Glen"', '_Glen+"').replace('_Glen-level"', '_Glen"') for name, text in files.items()}
    assert read(padded).rows("bus") == read(files).rows("bus")


def test_a_cgmes_tap_on_manual_does_not_regulate(program, tmp_path):
    file, profiles = write_feeders(program, tmp_path) / "tapped.zip", ("EQ", "TP", "SSH")
    manual = edited(file, profiles, (r"(?<=<cim:TapChanger.controlEnabled>)true", "false"))
    assert regulating_taps(imported_area(program, tmp_path, "automatic.zip", edited(file, profiles))[1])
    taps = regulating_taps(imported_area(program, tmp_path, "manual.zip", manual)[1])
    assert not taps, f"{taps} regulate"
