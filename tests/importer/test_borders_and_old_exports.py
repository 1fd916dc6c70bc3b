"""A whole network keeps what its files state of a border, and a feed keeps the topology that it was started with."""

import copy

import pytest
from cgmes_case import Case, of, packed, valley
from founding import own_flows, submitted
from importing import areas, flows_in, published
from open_bugs import promised
from test_feed_goes_on import fed


def flows_of(program, folder, files):
    (file := folder / "network.zip").write_bytes(packed(files))
    program.succeed("import", file, folder / "study")
    with published(program, folder / "study") as federation:
        return flows_in(areas(federation))


def neighbours(version, west_kv=400):
    """The point X lacks its eastern side, which is to end at Dyke."""
    west = Case(version, version == 3).place("Alp", west_kv).point("X", 300).line("Out", "Alp", "X")
    west.unit("Dam", "Alp", 300, priority=1).control("Dam", "Dam-1", 400)
    east = Case(version, version == 3, "NL").place("Dyke").place("Bay").point("X", -300).line("Inland", "Dyke", "Bay")
    return west, east.unit("Wind", "Bay", 100).control("Wind", "Wind-1", 400).load("Port", "Bay", 400, 60)


def test_an_equivalent_branch_takes_no_ratio_from_the_neighbours_nominal_voltage(program, tmp_path):
    flows = []
    for kind in ("ACLineSegment", "EquivalentBranch"):
        west, east = neighbours(2, west_kv=380)
        east.element(kind, "In", ["Dyke", "X"], of(kind, r=2, x=20) | of("ConductingEquipment", BaseVoltage="#kv400"))
        (folder := tmp_path / kind).mkdir()
        flows.append(flows_of(program, folder, east.files() | west.files("EQ", "SSH", "TP"))["Inland"])
    promised(flows[1] == pytest.approx(flows[0], abs=0.1), flows)


def test_a_dc_point_between_two_owners_keeps_its_power(program, tmp_path):
    west, east = neighbours(3)
    west.point("D", -50).line("West", "Alp", "D")
    east.line("In", "X", "Dyke").point("D", 50).line("East", "Bay", "D")
    east.set("D-mark", of("eu:BoundaryPoint", isDirectCurrent=True), "EQBD")
    east.set("Wind-plant", of("GeneratingUnit", maxOperatingP=100), "EQ")
    mw, _ = flows_of(program, tmp_path, east.files() | west.files("EQ", "SSH"))["Inland"]
    promised(mw == pytest.approx(350, abs=5), mw)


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
    promised("Link" in flows, flows)


def test_an_export_from_before_the_first_file_does_not_bring_its_topology_back(program, tmp_path):
    case = valley(2, nodes=False).place("Ford").line("Spur", "Peak", "Ford")
    old, case.time = packed(case.files()), "2027-01-01T01:00:00Z"
    case.set("Town-1", of("Terminal", TopologicalNode="#Ford"), "TP")
    with fed(program, tmp_path, packed(case.files())) as center:
        center[1].take("1.zip", old)
        case.time = "2027-01-01T01:00:30Z"
        submitted(center[1].take("122.zip", packed(case.files("SSH"))))
        mw, _ = own_flows({"solo": center}, 122)["Spur"]
    promised(mw > 299, mw)


def test_exports_rest_on_what_held_at_their_own_time_across_restarts(program, tmp_path):
    old = valley(2, nodes=False).place("Ford").line("Spur", "Peak", "Ford")
    (new := copy.deepcopy(old)).set("Town-1", of("Terminal", TopologicalNode="#Ford"), "TP")
    new.time = "2027-01-01T01:00:00Z"
    cycles = [("00:00", old, ()), ("00:01", old, ("SSH",)), ("01:01", new, ("SSH",)), ("01:02", new, ("SSH",))]
    cycles += [("01:03", old, ("SSH", "TP")), ("01:04", old, ("SSH",))]
    with fed(program, tmp_path, packed(new.files())) as center:
        for cycle, (time, case, parts) in enumerate(cycles, 1):
            case.time = f"2027-01-01T{time}:00Z"
            submitted(center[1].take(f"{cycle}.zip", packed(case.files(*parts))))
            assert (own_flows({"solo": center}, cycle)["Spur"][0] > 299) == (case is new), time
            if cycle % 2:
                center[1].restart()
                center[1].wait_for("submitted")


def dc_neighbours():
    west, east = neighbours(3)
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
