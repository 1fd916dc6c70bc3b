"""DC lines and their converters, in one center, between members and to outsiders."""

import json
from math import sqrt

import pytest
from assessing import first_cycle_mw, flows_of, own_files
from cgmes_case import Case, of, packed, valley
from founding import founded, own_flows, submitted
from importing import areas, flows_in, imported, published
from raw_records import LINK, PLAIN, changed, network, raw, record
from sample_networks import FEEDERS, IIDM, iidm, neighbours_at_a_point
from studying import HEADER, done, outcome


def test_a_dc_point_between_two_owners_keeps_its_power(program, tmp_path):
    west, east = neighbours_at_a_point(3)
    west.point("D", -50).line("West", "Alp", "D")
    east.line("In", "X", "Dyke").point("D", 50).line("East", "Bay", "D")
    east.set("D-mark", of("eu:BoundaryPoint", isDirectCurrent=True), "EQBD")
    east.set("Wind-plant", of("GeneratingUnit", maxOperatingP=100), "EQ")
    mw, _ = flows_of(program, tmp_path, east.files() | west.files("EQ", "SSH"))["Inland"]
    assert mw == pytest.approx(350, abs=5), mw


def dc_neighbours():
    west, east = neighbours_at_a_point(3)
    west.point("D", -50).line("West", "Alp", "D").set("D-mark", of("eu:BoundaryPoint", isDirectCurrent=True), "EQBD")
    return west, east.line("In", "X", "Dyke")


def test_a_dc_point_is_joined_to_the_links_own_station(read):
    west, _ = dc_neighbours()
    link = Case(country="DC").place("Yard").point("D", 50).line("Lead", "D", "Yard").injection("Pole", "Yard", -50)
    model = read(west.files() | link.files("EQ", "SSH"))
    assert "Lead + West" in {row["name"] for row in model.rows("branch")}


def test_each_owner_keeps_its_own_injection_at_a_dc_point(read):
    west, east = dc_neighbours()
    east.point("D", 53).transformer("East", "Bay", "D")
    model = read(west.files() | east.files("EQ", "SSH"))
    drawn = {row["bus"]: float(row["p_mw"]) for row in model.rows("load")}
    assert [drawn.get(model.row("branch", name)["to_bus"]) for name in ("West", "East")] == [-50, 53]


def test_a_dc_point_that_lacks_an_owners_injection_is_refused(read):
    west, east = dc_neighbours()
    east.line("East", "Bay", "D")
    assert read(west.files() | east.files("EQ", "SSH")).refuses("DC boundary points", "--own")


NAME = "VscDcTransmissionLine-LINK"


def linked(mw):
    """Each converter hangs on a line of its own, at unlike voltages."""
    buses = ("baskv=230 ide=3", "baskv=230 area=2", "baskv=230 ide=2 area=2", "baskv=230", "baskv=500 area=2")
    return raw(
        network(
            bus=[f"ibus={number} {rest}" for number, rest in enumerate(buses, 1)],
            load=["ibus=2 pl=500 ql=10"],
            generator=[f"ibus={bus} pg=250 pt=900 pb=0" for bus in (1, 3)],
            acline=[f"ibus={one} jbus={other} xpu=0.03" for one, other in ("12", "32", "14", "25")],
            vscdc=[f"name='LINK' rdc=0 ibus1=4 type1=1 dcset1=320 ibus2=5 type2=2 dcset2={mw}"],
        )
    )


def tie_mw(replica, snapshot, outage):
    assert replica.outcome(snapshot)["state"] == "published"
    path = f"/v1/solutions/{snapshot}/area"
    [key] = (each["key"] for each in replica.get(path)["contingencies"] if each["id"] == outage)
    after = replica.get(f"{path}?contingency={key}")
    [line] = (each for each in after["branches"] + after["ties"] if each["name"] == "L-1-2-1")
    return abs(line["p_mw" if "p_mw" in line else "p_from_mw"])


def test_either_owner_loses_both_ends_of_a_line_between_members(program, tmp_path):
    outages = [("west", NAME), ("east", NAME), ("west", "L-1-4-1"), ("east", "L-2-5-1"), ("east", "B3-G1")]
    with imported(program, tmp_path / "whole.raw", linked(200), "--areas", 1) as federation:
        expected = [tie_mw(federation.replicas[0], 1, outage) for _, outage in outages]
    assert expected == pytest.approx([250] * 4 + [300], abs=0.1)
    with founded(program, tmp_path, dict.fromkeys(("west", "east"), tmp_path / "whole.raw"), by_area=True) as centers:
        models = set()
        for cycle, flows in enumerate(((200, 200), (150, 149)), 1):
            for (_, watcher), mw in zip(centers.values(), flows, strict=True):
                models.add(submitted(watcher.take(f"{cycle}.raw", linked(mw)))[1])
            checked = outages if cycle == 1 else outages[:4]
            found = [tie_mw(centers[owner][0], cycle, outage) for owner, outage in checked]
            assert found == pytest.approx(expected[: len(checked)], abs=0.1)
        assert len(models) == len(centers)
        program.succeed("verify", "--config", tmp_path / "west/FED/centers/west/replica-0.toml", 2, "--outages", 0)
        west = centers["west"][0]
        study = done(west, snapshot=2, absent=["east"])["study"]
        assert west.get(f"/v1/studies/{study}/area")["ties"][0]["p_mw"] == pytest.approx(100, abs=1)


@pytest.mark.parametrize("has_far_unit", [False, True])
def test_a_dc_line_runs_though_the_file_lacks_the_neighbours_units(program, tmp_path, has_far_unit):
    stub = changed(FEEDERS, "load", "pl=100") | changed(LINK, "vscdc", "ibus1=4 ibus2=3")
    stub["bus"].append(record("ibus=4 baskv=230 area=2"))
    whole = changed(stub, "bus", "ide=3")
    whole["generator"].append(record("ibus=4 pg=50 pt=2000 pb=0"))
    contents = {"west": raw(whole if has_far_unit else stub), "east": raw(whole)}
    with own_files(program, tmp_path, contents) as centers:
        delivered_mw = 100 - first_cycle_mw(centers, contents)["L-1-3-1"]
    assert delivered_mw == pytest.approx(50, abs=0.1), f"it delivers {delivered_mw:.0f} of 50 MW"


@pytest.mark.parametrize("eastern", ["1", "2"])
def test_two_dc_lines_to_outsiders_are_lost_apart(program, tmp_path, eastern):
    def fed_at(bus, name):
        far = bus + 7
        return raw(
            network(
                bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230 area=2", f"ibus={far} baskv=230 ide=3 area={far}"],
                load=["ibus=2 pl=500"],
                generator=[f"ibus={each} pg=200 pt=900 pb=0" for each in (1, far)],
                acline=["ibus=1 jbus=2 xpu=0.03"],
                vscdc=[f"name='{name}' rdc=0 ibus1={far} type1=1 dcset1=320 ibus2={bus} type2=2 dcset2={bus}00"],
            )
        )

    contents = {"west": fed_at(1, "1"), "east": fed_at(2, eastern)}
    with own_files(program, tmp_path, contents) as centers:
        first_cycle_mw(centers, contents)
        west = centers["west"][0]
        [outage] = (each["id"] for each in west.get("/v1/solutions/1/area")["contingencies"] if "Vsc" in each["id"])
        mw = tie_mw(west, 1, outage)
    assert mw == pytest.approx(300, abs=0.1), f"the east loses its line too, and the tie carries {mw:.0f} MW"


@pytest.mark.parametrize("table", ["dcline", "gen"])
def test_a_study_stops_a_paired_dc_line_or_is_refused(program, tmp_path, table):
    contents = dict.fromkeys(("west", "east"), linked(200))
    with own_files(program, tmp_path, contents) as centers:
        first_cycle_mw(centers, contents)
        west, order = centers["west"][0], {"snapshot": 1, "changes": f"{HEADER}{table},{NAME},status,0\n"}
        answer = west.call("POST", "/v1/studies", json.dumps(order).encode()).json()
        if table == "dcline" and answer.get("error") == "bad_input":
            return
        assert outcome(west, answer["study"])["state"] == "done"
        mw, _ = flows_in([west.get(f"/v1/studies/{answer['study']}/area")])["L-1-4-1"]
    assert abs(mw) < 0.1, f"its converter still draws {mw:.0f} MW"


@pytest.mark.parametrize("far_type", [4, 1])
def test_a_dc_line_from_another_area_needs_a_live_bus_there(program, tmp_path, far_type):
    case = changed(FEEDERS, "load", "pl=100") | changed(LINK, "vscdc", "ibus1=4 ibus2=3")
    case["bus"] += [record(f"ibus=4 baskv=230 area=2 ide={far_type}"), record("ibus=5 baskv=230 area=2 ide=3")]
    case["acline"].append(record(f"ibus=4 jbus=5 xpu=0.01 stat={int(far_type == 1)}"))
    case["generator"].append(record("ibus=5 pg=50 pt=2000 pb=0"))
    (file := tmp_path / "case.raw").write_bytes(raw(case))
    with founded(program, tmp_path, {"solo": file}, by_area=True) as centers:
        submitted(centers["solo"][1].take("1.raw", raw(case)))
        delivered_mw = 100 - own_flows(centers, 1)["L-1-3-1"][0]
    assert delivered_mw == pytest.approx(50 * (far_type == 1), abs=0.1), f"it delivers {delivered_mw:.0f} MW"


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
    assert runs or model.lists("Near") or model.lists("Link"), "it is off, and is not named"


def test_a_converter_holds_its_voltage_without_its_line(read):
    case = valley().dc_line("Peak", "Glen", 100).disconnect("Cable-dc1")
    case.set("Receiver", of("VsConverter", qPccControl="@Kind.voltagePcc", targetUpcc=410))
    for model, name in ((read(case), "Receiver"), (read(IIDM.encode()), "CB")):
        assert [unit["name"] for unit in model.rows("gen") if unit["name"] != "Dam"] == [name]
        assert model.numbers("gen", name, "status", "regulates", "vg_pu", "pg_mw") == [1, 1, 1.025, 0]


@pytest.mark.parametrize("centers", [1, 2])
def test_a_dc_line_that_a_study_has_closed_is_lost_whole(program, tmp_path, centers):
    (listed := tmp_path / "list.csv").write_text("id,kind,element\nCable,dcline,Cable\nend,,\n")

    def mvar_after(is_open):
        case = valley().place("Far", beside="Peak", busbar=False).switch("Feeder", "Peak", "Far", is_open)
        content = packed(case.dc_line("Far", "Glen", 90).set("Receiver", of("VsConverter", targetQpcc=-60)).files())
        (export := tmp_path / f"export-{is_open}").write_bytes(content)
        program.succeed("import", export, folder := tmp_path / f"study-{is_open}", "--outages", listed)
        with published(program, folder, "--areas", centers) as federation:
            [replica] = (
                replica
                for replica, area in zip(federation.one_per_center(), areas(federation), strict=True)
                if "Dam" in (unit["name"] for unit in area["generators"])
            )
            study = done(replica, snapshot=1, changes=HEADER + "switch,Feeder,status,1\n")["study"]
            outages = replica.get(path := f"/v1/studies/{study}/area")["contingencies"]
            [key] = (each["key"] for each in outages if each["id"] == "Cable")
            states = "/v1/solutions/1/area", path, f"{path}?contingency={key}"
            return [flows_in([replica.get(state)])["Upper"][1] for state in states]

    (alone, *found), (_, running, lost) = mvar_after(True), mvar_after(False)
    assert found == pytest.approx([running, lost], abs=0.1)
    assert abs(alone - lost) > 20, "with its line off, the converter gives reactive power"


def test_a_converter_without_its_line_feeds_no_island(program, tmp_path):
    limits, holds = '<minMaxReactiveLimits minQ="-300" maxQ="300"/>', 'voltageRegulatorOn="true"'
    at_a, at_b = (f'bus="{bus}" connectableBus="{bus}"' for bus in "AB")
    far, near = (
        f'<vscConverterStation {place} {holds} lossFactor="1" voltageSetpoint="400">{limits}</vscConverterStation>'
        for place in ('id="Far" connectableBus="A"', f'id="Near" {at_b}')
    )
    file = iidm(
        f'<generator id="Dam" energySource="OTHER" minP="0" maxP="900" {holds} targetP="300" targetV="400" {at_a}>'
        f"{limits}</generator>{far}",
        f'<load id="Town" loadType="UNDEFINED" p0="300" q0="10" {at_b}/>{near}',
        rest='<hvdcLine id="Link" r="1" nominalV="320" convertersMode="SIDE_1_RECTIFIER_SIDE_2_INVERTER" '
        'activePowerSetpoint="0" maxP="900" converterStation1="Far" converterStation2="Near"/>',
    )
    with imported(program, tmp_path / "case.xiidm", file, "--areas", 1) as federation:
        [area] = areas(federation)
    [key] = (outage["key"] for outage in area["contingencies"] if outage["id"] == "Main")
    lost_mw = [row["lost_load_mw"] for row in area["losses"] if row["contingency"] == key]
    assert lost_mw == [300], f"the outage loses {lost_mw}"


def test_the_end_of_a_dc_line_from_another_area_feeds_no_island(program, tmp_path):
    case = changed(FEEDERS, "load", "pl=300")
    case["bus"].append(record("ibus=4 baskv=230 area=2 ide=3"))
    case["generator"].append(record("ibus=4 pg=100 pt=2000 pb=0"))
    (file := tmp_path / "case.raw").write_bytes(raw(case | changed(LINK, "vscdc", "ibus1=4 ibus2=3")))
    with founded(program, tmp_path, {"solo": file}, by_area=True) as centers:
        replica, watcher = centers["solo"]
        submitted(watcher.take("1.raw", file.read_bytes()))
        assert replica.outcome(1)["state"] == "published"
        area = replica.get("/v1/solutions/1/area")
    [key] = (outage["key"] for outage in area["contingencies"] if outage["id"] == "L-1-3-1")
    [lost_mw] = (row["lost_load_mw"] for row in area["losses"] if row["contingency"] == key)
    assert lost_mw >= 300


@pytest.mark.parametrize(("rating", "mva"), [("smax2=60", 60), ("imax2=300", sqrt(3) * 115 * 0.3)])
def test_a_converters_rating_bounds_its_reactive_power(read, rating, mva):
    model = read(raw(PLAIN | changed(LINK, "vscdc", rating)))
    [end] = (row for row in model.rows("dc_terminal") if model.name("bus", row["bus"]) == "B4")
    assert [-float(end["qmin_mvar"]), float(end["qmax_mvar"])] == pytest.approx([sqrt(mva**2 - 50**2)] * 2)


@pytest.mark.parametrize("rating", ["smax2=40", "smax2=60 pwf2=0.5", "smax2=60 mode2=2 acset2=0.8"])
def test_a_rating_that_would_cut_an_order_back_needs_the_option(read, rating):
    assert read(raw(PLAIN | changed(LINK, "vscdc", rating))).refuses("SMAX", "LINK", "--hold-controls")


def test_a_converters_negative_target_is_read_alike_after_any_export(read):
    def link(kv):
        state = of("VsConverter", qPccControl="@Kind.voltagePcc", targetUpcc=kv)
        return valley().dc_line("Peak", "Glen", 100).set("Receiver", state)

    assert read(link(410), link(-410).files("SSH")) == read(link(-410)) != read(link(410))
    assert read(link(-410)).lists("senseless setpoint", "Receiver")


def test_each_pole_of_a_bipole_is_a_dc_line(read):
    case = valley().dc_line("Peak", "Glen", 100)
    for name, place in (("Sender", "Peak"), ("Receiver", "Glen")):
        case.element("VsConverter", f"{name}2", [place], case.parts["EQ"][name], case.parts["SSH"][name])
        case.dc_element("VsConverter", f"{name}2", f"{name}-return", f"{name}-minus")
    case.dc_element("DCLineSegment", "Cable2", "Sender-minus", "Receiver-minus")
    for _ in ("by the earth", "by a conductor"):
        ends = sorted((row["name"], float(row["p_mw"])) for row in read(case).rows("dc_terminal"))
        assert ends == [("Cable", -100), ("Cable", 100), ("Cable2", -100), ("Cable2", 100)]
        case.dc_element("DCLineSegment", "Return", "Sender-return", "Receiver-return")
