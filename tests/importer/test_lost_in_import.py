"""What ordinary files state of limits, outages and borders reaches the solution."""

import raw_records
from cgmes_case import Case, valley
from importing import areas, published
from open_bugs import promised
from raw_records import PLAIN, changed, network

FEEDERS = network(
    bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230", "ibus=3 baskv=230"],
    load=["ibus=2 pl=100 ql=50", "ibus=3 pl=0 ql=0"],
    generator=["ibus=1 pg=100 pt=2000 pb=0"],
    acline=["ibus=1 jbus=2 xpu=0.05", "ibus=1 jbus=3 xpu=0.2"],
)
MOVE = "MOVE 100 MW LOAD FROM BUS 2 TO BUS 3"


def study_of(program, folder, case, *options):
    (folder / "case.raw").write_bytes(raw_records.raw(case))
    program.succeed("import", folder / "case.raw", folder / "study", *options)
    return folder / "study"


def assessed(program, folder, case, statements, *options):
    """The only center's results, for a list of one outage."""
    (folder / "list.con").write_text(f"CONTINGENCY ONLY\n{statements}\nEND\nEND\n")
    with published(program, study_of(program, folder, case, "--outages", folder / "list.con", *options)) as federation:
        [area] = areas(federation)
    return area


def violated(area):
    return {row["name"] for row in area["violations"]}


def test_a_plant_that_is_set_to_zero_passes_its_minimum(program, tmp_path):
    case = changed(FEEDERS, "acline", "rate1=90", 0)
    case["generator"].append(raw_records.record("ibus=2 pg=90 pt=100 pb=80"))
    area = assessed(program, tmp_path, case, "SET BUS 2 GENERATION TO 0 MW")
    promised("L-1-2-1" in violated(area), "the line that takes over is not overloaded")


def test_a_moved_load_takes_its_reactive_power_along(program, tmp_path):
    promised("B3" in violated(assessed(program, tmp_path, FEEDERS, MOVE)), "the low voltage is not listed")


def test_a_load_that_is_moved_off_a_dark_bus_is_not_lost(program, tmp_path):
    area = assessed(program, tmp_path, FEEDERS, f"OPEN LINE FROM BUS 1 TO BUS 2\n{MOVE}")
    promised(all(row["lost_load_mw"] < 0.01 for row in area["losses"]), f"the losses are {area['losses']}")


def test_the_named_rating_holds_though_the_first_is_higher(program, tmp_path):
    case = changed(FEEDERS, "acline", "rate1=200 rate2=90", 0)
    case["acline"].append(raw_records.record("ibus=1 jbus=2 ckt='2' xpu=0.05"))
    area = assessed(program, tmp_path, case, "OPEN LINE FROM BUS 1 TO BUS 2 CKT 2", "--outage-rating", 2)
    promised("L-1-2-1" in violated(area), "the overload is not listed")


def test_a_network_is_split_though_a_tie_holds_its_far_bus(program, tmp_path):
    case = changed(FEEDERS, "bus", "area=2") | network(transformer=["ibus=1 jbus=3 x1_2=0.1 cod1=1 cont1=3 windv2=1"])
    parted = program.run("split", study_of(program, tmp_path, case), tmp_path / "federation")
    promised(parted.returncode == 0, parted.stderr)


def test_a_winding_that_feeds_an_outsider_keeps_its_rating(read):
    case = changed(changed(PLAIN, "bus", "area=2"), "transformer", "wdg3rate1=50", 0)
    model = read(raw_records.raw(case), own=True, area=1)
    promised(model.limits("T-3-4-5-1 winding 3", "tie"), "it has no limit")


def test_a_tie_has_one_public_name_in_every_revision(read):
    case = changed(changed(FEEDERS, "bus", "area=2"), "acline", "ckt='_2'")
    files = (raw_records.raw(case, revision).replace(b"'_2'", b"' 2'") for revision in (33, 34))
    one, other = (read(file, own=True, area=area).rows("tie")[0]["boundary"] for area, file in enumerate(files, 1))
    promised(one == other, f"its names are {one!r} and {other!r}")


def test_a_node_may_have_the_identifier_of_its_level_and_a_blank(read):
    files = {name: text.replace('_Glen-level"', '_BGLEN_1"') for name, text in valley(2, nodes=False).files().items()}
    assert read(files).text
    model = read({name: text.replace('_Glen"', '_BGLEN_1+"') for name, text in files.items()})
    promised(model.text, model.said)


def test_no_fault_is_traced_in_a_file_without_switches(read):
    outages = read(valley()).outage_ids()
    promised(outages == {"Upper", "Lower", "Dam"}, f"the outages are {outages}")


def iidm(at_a="", at_b="", in_line="", rest=""):
    stations = "".join(
        f'<substation id="S{bus}"><voltageLevel id="V{bus}" nominalV="400" topologyKind="BUS_BREAKER">'
        f'<busBreakerTopology><bus id="{bus}"/></busBreakerTopology>{inside}</voltageLevel></substation>'
        for bus, inside in (("A", at_a), ("B", at_b))
    )
    return (
        '<network xmlns="http://www.powsybl.org/schema/iidm/1_10" id="n" caseDate="2027-01-01T00:00:00Z" '
        f'forecastDistance="0" sourceFormat="test" minimumValidationLevel="STEADY_STATE_HYPOTHESIS">{stations}'
        '<line id="Main" r="1" x="9" g1="0" b1="0" g2="0" b2="0" bus1="A" connectableBus1="A" voltageLevelId1="VA" '
        f'bus2="B" connectableBus2="B" voltageLevelId2="VB">{in_line}</line>{rest}</network>'
    ).encode()


def test_a_permanent_limit_holds_beside_one_without_a_duration(read):
    limits = '<currentLimits1 permanentLimit="350"><temporaryLimit name="IST" value="600"/></currentLimits1>'
    permanent = [float(row["value"]) for row in read(iidm(in_line=limits)).rows("limit") if row["duration_s"] == "inf"]
    promised(min(permanent) == 350, f"the permanent limits are {permanent}")


def test_a_converter_holds_its_voltage_while_the_far_one_is_disconnected(read):
    station = (
        '<vscConverterStation id="{}" voltageRegulatorOn="true" lossFactor="1" voltageSetpoint="400" {}>'
        '<minMaxReactiveLimits minQ="-300" maxQ="300"/></vscConverterStation>'
    )
    link = (
        '<hvdcLine id="Link" r="1" nominalV="320" convertersMode="SIDE_1_RECTIFIER_SIDE_2_INVERTER" '
        'activePowerSetpoint="0" maxP="900" converterStation1="Far" converterStation2="Near"/>'
    )
    far, near = station.format("Far", 'connectableBus="A"'), station.format("Near", 'bus="B" connectableBus="B"')
    model = read(iidm(far, near, rest=link))
    runs = any(row["status"] == "1" for table in ("gen", "dc_terminal") for row in model.rows(table))
    promised(runs or model.lists("Near") or model.lists("Link"), "it is off, and is not named")


def test_an_idle_unit_of_another_area_needs_no_setpoint(read):
    case = changed(FEEDERS, "bus", "area=2 ide=2")
    case["generator"].append(raw_records.record("ibus=3 stat=0"))
    assert read(raw_records.raw(case), own=True, area=1).text
    model = read(raw_records.raw(changed(case, "generator", "vs=0")), own=True, area=1)
    promised(model.text, model.said)


def test_a_unit_that_an_outage_starts_takes_the_whole_change(program, tmp_path):
    """The line is overloaded if the unit makes 300 MW, and not with half of that."""
    case = changed(FEEDERS, "acline", "rate1=150", 0)
    case["generator"] += [raw_records.record(f"ibus=2 machid='{unit}' stat=0 pt=400 pb=0") for unit in "12"]
    case = changed(case, "generator", "pb=-2000", 0)
    area = assessed(program, tmp_path, case, "ADD MACHINE 1 TO BUS 2\nSET BUS 2 GENERATION TO 300 MW")
    promised(any(row["contingency"] for row in area["violations"]), "the overload is not listed")


def test_no_fault_is_traced_through_a_disconnected_line(read):
    case = Case().place("Peak").place("Glen")
    for line in ("Upper", "Lower"):
        for busbar in ("Peak", "Glen"):
            case.place(line + busbar, beside=busbar, busbar=False).switch(f"{line}-{busbar}", line + busbar, busbar)
        case.line(line, f"{line}Peak", f"{line}Glen")
    model = read(case.line("Spare", "UpperPeak", "LowerGlen").disconnect("Spare-1", "Spare-2"))
    row = f"Upper to breakers,branch,{model.row('branch', 'Lower')['number']}"
    promised(row not in model.outages.splitlines(), "a fault on one line takes the other")
