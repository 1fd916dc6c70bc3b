"""A border changes nothing: whatever stands there, the files give the network that they would without it."""

import random
import re
from math import inf

import pytest
import raw_case
import raw_records
from assessing import flows_of, study_of
from cgmes_case import of, packed, valley
from founding import founded, own_flows, submitted
from importing import areas, published
from raw_records import PLAIN, changed, network, raw
from reading import Read
from sample_networks import FEEDERS, FORK, countries, linked_countries, neighbours_at_a_point

from harness.replica import Refused

CHARGING_SIEMENS = 1e-4


def add_side(case, name, ends, dice):
    """One owner's side of a point: any equipment, either way round, and perhaps open somewhere."""
    kind = dice.choice(["line", "line", "breaker", "shifter", "two lines"])
    dice.shuffle(ends)
    if kind == "breaker":
        case.switch(name, *ends, is_open=dice.random() < 0.3)
    elif kind == "shifter":
        case.transformer(name, *ends).phase_tap(f"{name}-tap", f"{name}-end{dice.randint(1, 2)}", 3)
    else:
        case.line(name, *ends, dice.uniform(20, 60), CHARGING_SIEMENS)
    if kind == "two lines":
        case.line(f"{name}-spare", *ends, 50, CHARGING_SIEMENS)
        case.disconnect(*(f"{name}-spare-{end}" for end in dice.choice(["", "12"])))
    case.disconnect(*(f"{name}-{end}" for end in dice.choice(["", "", "", "1", "2", "12"])))


def drawn_border(seed, has_border):
    """Without the border, each point is an ordinary node."""
    dice, (version, nodes) = random.Random(seed), [(3, True), (2, True), (2, False)][seed % 3]
    west, east = countries(version, (nodes, nodes))
    for index in range(12):
        point = f"X{index}"
        if has_border:
            west.point(point, 25), east.point(point, -25)
        else:
            west.place(point, beside="Peak", busbar=False)
            east.levels[point], east.kv[point] = west.levels[point], 400
        east.place(gate := f"Gate{index}").line(f"Way{index}", gate, "Dyke", 10)
        add_side(west, f"West{index}", ["Peak", point], dice)
        add_side(east, f"East{index}", [gate, point], dice)
    if not has_border:
        east.set("NL", of("IdentifiedObject", name="BE"), "EQ")
    return west, east


def state_of(results):
    buses = {bus["name"]: bus for area in results for bus in area["buses"] if bus["name"][0] != "X"}
    state = {f"{name} kV": 400 * bus["vm_pu"] for name, bus in buses.items()}
    state |= {f"{name} deg": bus["va_deg"] for name, bus in buses.items()}
    return state | {unit["name"]: unit["q_mvar"] for area in results for unit in area["generators"]}


@pytest.mark.parametrize("seed", range(3))
def test_any_equipment_at_a_border_gives_the_state_without_it(program, tmp_path, seed):
    states = []
    for has_border in (False, True):
        west, east = drawn_border(seed, has_border)
        (file := tmp_path / "whole.zip").write_bytes(packed(west.files() | east.files()))
        program.succeed("import", file, study := tmp_path / f"study-{has_border}")
        with published(program, study, *([] if has_border else ["--areas", 1])) as federation:
            states.append(state_of(areas(federation)))
    files = {"west": tmp_path / "west.zip", "east": tmp_path / "east.zip"}
    for file, case in zip(files.values(), (west, east), strict=True):
        file.write_bytes(packed(case.files()))
    with founded(program, tmp_path, files) as centers:
        for name, (_, watcher) in centers.items():
            submitted(watcher.take("1.zip", files[name].read_bytes()))
        assert [replica.outcome(1)["state"] for replica, _ in centers.values()] == ["published"] * 2
        states.append(state_of([replica.get("/v1/solutions/1/area") for replica, _ in centers.values()]))
    assert states[1:] == [pytest.approx(states[0], abs=0.01)] * 2


def boundaries(model):
    return [row["boundary"] for row in model.rows("tie")]


def test_neighbours_name_a_point_alike_with_nodes_and_with_buses(read):
    assert [boundaries(read(case, own=True)) for case in linked_countries(2, (True, False))] == [["TN X"]] * 2


def test_two_points_of_one_name_are_told_apart(read):
    west = (
        linked_countries()[0]
        .point("Y")
        .line("Other", "Peak", "Y")
        .set("Y-node", of("IdentifiedObject", name="X"), "EQBD")
    )
    assert boundaries(read(west, own=True)) == ["X X-node", "X Y-node"]


def test_a_charter_keeps_a_tie_that_it_knows_by_the_points_other_name(program, tmp_path):
    cases = dict(zip(("west", "east"), linked_countries(2), strict=True))
    files = {name: tmp_path / f"{name}.zip" for name in cases}
    for name, case in cases.items():
        files[name].write_bytes(packed({part: text.replace("TN X", "X") for part, text in case.files().items()}))
    with founded(program, tmp_path, files) as centers:
        for name, (_, watcher) in centers.items():
            submitted(watcher.take("1.zip", packed(cases[name].files())))
        assert centers["west"][0].outcome(1)["state"] == "published"
        assert len(centers["west"][0].get("/v1/solutions/1")["solution"]["ties"]) == 1
        # An import by itself has no charter, and must still give the same model and the same card.
        center, version = tmp_path / "east/FED/centers/east", submitted(watcher.said[-1])[1]
        program.succeed("import", watcher.exports / "1.zip", again := tmp_path / "again", "--own")
        lists = "--model", again / "model.csv", "--contingencies", again / "contingencies.csv"
        assert version in program.succeed("submit", center, *lists)
        (center / "model.csv").write_text((again / "model.csv").read_text())
        program.succeed("card", center)
        assert 'name = "X"' in (center / "card.toml").read_text()


def test_a_raw_line_is_a_tie_from_whichever_end_it_is_written(program, tmp_path):
    files = {"west": tmp_path / "west.raw", "east": tmp_path / "east.raw"}
    files["west"].write_text(raw_case.raw(33))
    files["east"].write_text(raw_case.raw(33).replace("\n1,3,'B '", "\n3,1,'B '"))
    with founded(program, tmp_path, files, by_area=True) as centers:
        for name, (_, watcher) in centers.items():
            submitted(watcher.take("1.raw", files[name].read_bytes()))
        flow = own_flows(centers, 1)["L-1-3-B"]
    assert flow == raw_case.flows(program, tmp_path / "whole")["L-1-3-B"]


def transformer_between_areas(tmp_path, in_west, in_east):
    files, text = {"west": tmp_path / "west.raw", "east": tmp_path / "east.raw"}, raw_case.raw(33)
    for path, record in zip(files.values(), (in_west, in_east), strict=True):
        path.write_text(text.replace("230,1,2,", "230,1,1,").replace("\n3,4,0,'1 '", f"\n{record}"))
    return files


def test_a_raw_transformer_that_neighbours_write_from_opposite_ends_is_one_tie(program, tmp_path):
    files = transformer_between_areas(tmp_path, "3,4,0,'1 '", "4,3,0,'1 '")
    with founded(program, tmp_path, files, by_area=True) as centers:
        for name, (_, watcher) in centers.items():
            submitted(watcher.take("1.raw", files[name].read_bytes()))
        assert {"T-3-4-1", "T-4-3-1"} <= set(own_flows(centers, 1))
        ends = [
            {tie["name"]: tie["id"] for tie in replica.get("/v1/solutions/1/area")["ties"]}
            for replica, _ in centers.values()
        ]
    assert ends[0]["T-3-4-1"] == ends[1]["T-4-3-1"]


def test_three_windings_that_neighbours_write_in_different_orders_found_no_federation(program, tmp_path):
    winding = "1.0,0,0,500,0,0,0,0,1.1,0.9,1.1,0.9,33,0,0,0,0\n"
    rest = f"'1 ',1,1,1,0,0,2,'T',1,1,1.0\n{'0.002,0.1,100,' * 3}1,0\n{winding * 3}3,4,0,'1 '"
    files = transformer_between_areas(tmp_path, f"1,2,4,{rest}", f"2,1,4,{rest}")
    with (
        pytest.raises(Refused, match=r"T-2-1-4-1.* of east is T-1-2-4-1.* of west"),
        founded(program, tmp_path, files, by_area=True),
    ):
        pass


def test_a_limit_at_a_ties_boundary_end_holds(read):
    west, east = linked_countries()
    west.limit("Out-1", 500).limit("Out-2", 400)
    east.limit("In-1", 300)
    assert read(west, own=True).limits("Out", "tie") == {("from", "A", inf): 400}
    assert read(west.files() | east.files()).limits("In + Out") == {("from", "A", inf): 300, ("to", "A", inf): 400}


def test_the_connected_injections_at_a_point_add_up(read):
    west = linked_countries()[0].injection("More", "X", 60, 5).injection("Gone", "X", 70).disconnect("Gone-1")
    assert read(west, own=True).numbers("tie", "Out", "p_mw", "q_mvar") == [360, 5]
    assert read(west).numbers("load", "Out boundary", "p_mw", "q_mvar") == [360, 5]


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("EquipmentBoundary", "CoreEquipment"),
        (
            "<md:FullModel.*</md:FullModel>",
            '<Dataset xmlns="http://www.w3.org/ns/dcat#"><keyword>BD</keyword></Dataset>',
        ),
        ("<md:FullModel.*</md:FullModel>", ""),
        ("BoundaryPoint.Conn", "CommonResponsibilityPoint.Conn"),
    ],
    ids=["equipment", "dataset", "none", "newer class"],
)
def test_a_boundary_set_is_one_under_any_header(read, old, new):
    west = linked_countries()[0]
    boundary = {"BE_EQBD.xml": re.sub(old, new, west.text("EQBD"))}
    assert read(west.files() | boundary, west.files("SSH") | boundary, own=True) == read(west, own=True)


def test_two_archives_may_name_their_files_alike(read):
    archives = {
        f"{case.country}.zip": packed({name[3:]: text for name, text in case.files().items()})
        for case in linked_countries()
    }
    assert [row["name"] for row in read(archives).rows("bus")] == ["Peak", "Dyke"]


def test_a_tee_belongs_to_the_country_round_it(read):
    west, east = linked_countries()
    east.place("Tee", busbar=False).add("Line", "Coast").line("Spur", "Dyke", "Tee")
    east.set("Tee-node", of("ConnectivityNode", ConnectivityNodeContainer="#Coast"), "EQ")
    assert read(west.files() | east.files()).row("bus", "Tee-node")["area"] == "2"


def test_a_fault_on_a_tie_is_traced_in_each_country_apart(program, tmp_path):
    files = {}
    for case, bus in zip(countries(), ("Peak", "Dyke"), strict=True):
        case.point("X").place(bay := f"{bus}-bay", beside=bus, busbar=False).line(case.country + "-X", bay, "X")
        files |= case.switch(f"{bus}-A", bus, bay).switch(f"{bus}-B", bus, bay).files()
    (tmp_path / "whole.zip").write_bytes(packed(files))
    program.succeed("import", tmp_path / "whole.zip", tmp_path / "study")
    program.succeed("split", tmp_path / "study", tmp_path / "FED", "--replicas", 1)
    lists = [file.read_text() for file in sorted(tmp_path.glob("FED/centers/*/contingencies.csv"))]
    assert [len(re.findall("BE-X . NL-X to breakers.*switch", text)) for text in lists] == [2, 2]


@pytest.mark.parametrize(
    "text",
    [
        "id,kind,element\nBorder,branch,Out\nUnit,generator,Wind\nend,,\n",
        '\ufeffKind;Element;ID\r\n\r\nBranch; "In";Border\r\ngenerator;Wind;Unit\r\n;;end\r\n',
        "id,kind,element\nBorder,branch,Out\nBorder,branch,In\nUnit,generator,Wind\nend,,\n",
    ],
    ids=["first", "second", "both"],
)
def test_either_halfs_name_lists_a_tie_of_a_whole_network(program, tmp_path, text):
    west, east = linked_countries()
    west.point("A").line("Ash", "Peak", "A")
    east.point("A").line("Alder", "A", "Dyke")
    (tmp_path / "whole.zip").write_bytes(packed(west.files() | east.files()))
    (tmp_path / "list.csv").write_text(text)
    program.succeed("import", tmp_path / "whole.zip", tmp_path / "study", "--outages", tmp_path / "list.csv")
    program.succeed("split", tmp_path / "study", tmp_path / "FED", "--replicas", 1)
    [(center, number)] = [
        (center, number)
        for center in tmp_path.glob("FED/centers/*")
        for number in re.findall(r"Border,branch,(\d+)", (center / "contingencies.csv").read_text())
    ]
    assert Read("", (center / "model.csv").read_text()).name("tie", number) == "In + Out"


def test_a_file_without_its_boundary_set_keeps_its_exchanges_but_founds_no_center(read):
    files = valley().point("X", 80).line("Out", "Glen", "X").files("EQ", "SSH")
    assert read(files).numbers("load", "Out boundary", "p_mw") == [80]
    assert read(files, own=True).refuses("boundary set", "X-node")


X_NODE = """##C 2007.05.01
##N
##ZBE
BPEAK_11              0 3 400.00     0.0     0.0  -400.0     0.0     0.0  -900.0   900.0  -900.0
##ZXX
XPOINT11              0 0          400.0    30.0     0.0     0.0
##L
BPEAK_11 XPOINT11 1 0 1.0000 20.000 600.0000   1000
"""


@pytest.mark.parametrize("status", [0, 8])
def test_an_x_node_with_two_lines_of_one_owner_keeps_its_power(read, status):
    file = f"{X_NODE}BPEAK_11 XPOINT11 2 {status} 1.0000 20.000 0.000000   1000\n".encode()
    assert sum(float(row["p_mw"]) for row in read(file).rows("load") if row["status"] == "1") == 400
    [tie] = read(file, own=True).rows("tie")
    assert (tie["boundary"], float(tie["p_mw"]), tie["status"]) == ("XPOINT11", 400, "1")


def test_a_line_to_an_x_node_has_half_its_charging_at_each_end(read):
    model = read(X_NODE.encode(), own=True)
    assert model.numbers("tie", "BPEAK_11 XPOINT11 1", "b_pu", "b_asym_pu") == [600e-6 * 380**2 / 100, 0]


def test_an_x_node_may_have_three_closed_lines(read):
    lines = "".join(f"BPEAK_11 XPOINT11 {order} 0 1.0000 20.000 0.000000   1000\n" for order in "23")
    model = read((X_NODE + lines).encode(), own=True)
    assert [row["status"] for row in model.rows("branch")] == ["1"] * 3 and not model.rows("switch")
    assert model.numbers("tie", "XPOINT11 tie", "p_mw", "status") == [400, 1]


def test_an_equivalent_branch_takes_no_ratio_from_the_neighbours_nominal_voltage(program, tmp_path):
    flows = []
    for kind in ("ACLineSegment", "EquivalentBranch"):
        west, east = neighbours_at_a_point(2, west_kv=380)
        east.element(kind, "In", ["Dyke", "X"], of(kind, r=2, x=20) | of("ConductingEquipment", BaseVoltage="#kv400"))
        (folder := tmp_path / kind).mkdir()
        flows.append(flows_of(program, folder, east.files() | west.files("EQ", "SSH", "TP"))["Inland"])
    assert flows[1] == pytest.approx(flows[0], abs=0.1), flows


def test_an_iidm_tie_line_keeps_its_identifier(program, tmp_path):
    unit = '<generator id="Dam" energySource="OTHER" minP="0" maxP="500" voltageRegulatorOn="true" targetP="100" '
    unit += 'targetV="400" @><minMaxReactiveLimits minQ="-500" maxQ="500"/></generator>'
    stations = "".join(
        f'<substation id="S{bus}" country="BE"><voltageLevel id="V{bus}" nominalV="400" topologyKind="BUS_BREAKER">'
        f'<busBreakerTopology><bus id="{bus}"/></busBreakerTopology>{inside}'
        f'<danglingLine id="Half{bus}" p0="0" q0="0" r="1" x="9" g="0" b="0" pairingKey="X" @/>'
        "</voltageLevel></substation>".replace("@", f'bus="{bus}" connectableBus="{bus}"')
        for bus, inside in (("A", unit), ("B", '<load id="Town" loadType="UNDEFINED" p0="100" q0="0" @/>'))
    )
    file = (
        '<network xmlns="http://www.powsybl.org/schema/iidm/1_12" id="n" caseDate="2027-01-01T00:00:00Z" '
        f'forecastDistance="0" sourceFormat="test" minimumValidationLevel="STEADY_STATE_HYPOTHESIS">{stations}'
        '<tieLine id="Link" danglingLineId1="HalfA" danglingLineId2="HalfB"/></network>'
    )
    flows = flows_of(program, tmp_path, {"network.xiidm": file})
    assert "Link" in flows, flows


def test_a_network_is_split_though_a_tie_holds_its_far_bus(program, tmp_path):
    case = changed(FEEDERS, "bus", "area=2") | network(transformer=["ibus=1 jbus=3 x1_2=0.1 cod1=1 cont1=3 windv2=1"])
    parted = program.run("split", study_of(program, tmp_path, case), tmp_path / "federation")
    assert parted.returncode == 0, parted.stderr


def test_a_tie_has_one_public_name_in_every_revision(read):
    case = changed(changed(FEEDERS, "bus", "area=2"), "acline", "ckt='_2'")
    files = (raw_records.raw(case, revision).replace(b"'_2'", b"' 2'") for revision in (33, 34))
    one, other = (read(file, own=True, area=area).rows("tie")[0]["boundary"] for area, file in enumerate(files, 1))
    assert one == other, f"its names are {one!r} and {other!r}"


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
