"""Megawatts decide whether an island carries itself, and how much the networks beyond its ties can give it."""

import math

import pytest
from assessing import first_cycle_mw, own_files, studied
from cgmes_case import of, packed, valley
from founding import founded, submitted
from importing import areas, flows_in, imported
from raw_records import changed, network, raw
from sample_networks import iidm_line
from solving import solved
from studying import HEADER

SWING, TOWN = "ibus=1 baskv=115 ide=3 area=3", ["ibus=2 pl=80 ql=15", "ibus=3 pl=30 ql=8"]


def town(unit, infeeds=2, area_of_3=1, area_of_4=1):
    """Bus 1 is a non-member's. Bus 4 has that unit, at the end of a spur."""
    lines = [f"ibus=1 jbus=2 ckt={circuit + 1}" for circuit in range(infeeds)] + ["ibus=2 jbus=3", "ibus=3 jbus=4"]
    return network(
        bus=[
            SWING,
            "ibus=2 baskv=115",
            f"ibus=3 baskv=115 area={area_of_3}",
            f"ibus=4 baskv=115 ide=2 area={area_of_4}",
        ],
        load=TOWN,
        generator=["ibus=1 pg=100 pt=900 pb=0", f"ibus=4 pb=0 {unit}"],
        acline=[f"{line} rpu=0.004 xpu=0.04" for line in lines],
    )


def assessed(program, folder, case, members=("west",)):
    """The gap from the file's voltages, and by outage the lost load, or None without a solution."""
    case = solved(program, folder, case)
    with own_files(program, folder, dict.fromkeys(members, raw(case))) as centers:
        for _, watcher in centers.values():
            submitted(watcher.take("1.raw", raw(case)))
        for replica, _ in centers.values():
            assert (outcome := replica.outcome(1))["state"] == "published", outcome
        results = [replica.get("/v1/solutions/1/area") for replica, _ in centers.values()]

    def rows(name):
        return [row for area in results for row in area[name]]

    stated = {f"B{bus['ibus']}": float(bus["vm"]) for bus in case["bus"]}
    unsolved = {row["contingency"] for row in rows("no_solution")}
    return max(abs(bus["vm_pu"] - stated[bus["name"]]) for bus in rows("buses")), {
        outage["id"]: None
        if outage["key"] in unsolved
        else round(sum(row["lost_load_mw"] for row in rows("losses") if row["contingency"] == outage["key"]))
        for outage in rows("contingencies")
    }


@pytest.mark.parametrize("members", [["west"], ["west", "east"]], ids=len)
@pytest.mark.parametrize("unit", ["pg=10 pt=20 qt=15 qb=-15", "pg=10 pt=10 qt=3 qb=-3"], ids=["free", "at its limits"])
def test_a_small_unit_leaves_an_area_to_those_who_feed_it(program, tmp_path, unit, members):
    gap, lost = assessed(program, tmp_path, town(unit, area_of_3=len(members), area_of_4=len(members)), members)
    assert gap < 1e-4
    assert [lost[outage] for outage in ("L-3-4-1", "B4-G1", "L-1-2-1")] == [0, 0, 0]


def test_an_area_may_export_all_that_its_units_can_make(program, tmp_path):
    gap, lost = assessed(program, tmp_path, town("pg=150 pt=150 qt=90 qb=-90"))
    assert gap < 1e-4 and lost["L-1-2-1"] == 0


@pytest.mark.parametrize(("most_mw", "lost_mw"), [(6, None), (100, None), (200, 0)])
def test_a_plant_abroad_gives_no_more_than_it_has(program, tmp_path, most_mw, lost_mw):
    case = town(f"pg=5 pt={most_mw} qt=90 qb=-90", infeeds=1, area_of_4=4)
    case["acline"] += network(acline=["ibus=3 jbus=4 ckt=2 xpu=0.04"])["acline"]
    assert assessed(program, tmp_path, case)[1]["L-1-2-1"] == lost_mw


def test_a_fixed_plant_abroad_lights_no_pocket_by_its_flow(read):
    model = read(raw(town("pg=70 pt=70 pb=70 qt=0 qb=0", area_of_4=4)), own=True, area=1)
    spur = model.row("tie", "L-3-4-1")
    assert float(spur["vm_pu"]) == 0 and spur["pmin_mw"] == spur["pmax_mw"]


def iidm_pocket(kv, point='ucteXnodeCode="X1"', unit="", second_mw=0, farm="", farm_mw=0):
    """The point alone feeds Edge. Hill and Vale are another island."""
    source = """<generator id="{}" energySource="OTHER" minP="0" maxP="{}" voltageRegulatorOn="true" targetP="{}"
    targetV="{}" @><minMaxReactiveLimits minQ="-300" maxQ="300"/></generator>"""
    drawn = '<load id="{}" loadType="UNDEFINED" p0="{}" q0="20" @/>'
    infeed = f'<danglingLine id="Infeed" p0="-100" q0="-20" r="1" x="10" g="0" b="0" {point} @/>'
    infeed += bool(second_mw) * f'<danglingLine id="Second" p0="-{second_mw}" q0="0" r="1" x="10" g="0" b="0" @/>'
    sites = {
        "Hill": source.format("Dam", 900, 500, 400),
        "Vale": drawn.format("Mill", 500),
        "Edge": drawn.format("Town", 100 + 10 * bool(unit) + second_mw + farm_mw) + infeed,
        "Spur": (unit and source.format(unit, 10, 10, kv)) + farm.format(farm_mw),
    }
    stations = "".join(
        f'<substation id="S{name}" country="BE"><voltageLevel id="V{name}" nominalV="400" topologyKind="BUS_BREAKER">'
        f'<busBreakerTopology><bus id="{name}" v="{kv}" angle="-3"/></busBreakerTopology>'
        + content.replace("@", f'bus="{name}" connectableBus="{name}"')
        + "</voltageLevel></substation>"
        for name, content in sites.items()
    )
    return (
        '<network xmlns="http://www.powsybl.org/schema/iidm/1_10" id="grid" caseDate="2020-01-01T00:00:00Z" '
        'forecastDistance="0" sourceFormat="test" minimumValidationLevel="STEADY_STATE_HYPOTHESIS">'
        f"{stations}{iidm_line('North', 'Hill', 'Vale')}{iidm_line('Lane', 'Edge', 'Spur')}</network>"
    ).encode()


def cgmes_pocket(kv):
    case = valley(2, nodes=False).place("Edge").load("Town", "Edge", 100, 20).point("X", -100, -20)
    case.line("Infeed", "Edge", "X")
    case.add("SvVoltage", "Edge-sv", of("SvVoltage", TopologicalNode="#Edge", v=kv, angle=0), part="SV")
    return packed(case.files())


def edge_kv(results):
    [vm_pu] = (bus["vm_pu"] for area in results for bus in area["buses"] if bus["name"] == "Edge")
    return 400 * (vm_pu or math.nan)


FORMS = {"iidm": iidm_pocket, "unnamed": lambda kv: iidm_pocket(kv, point=""), "cgmes": cgmes_pocket}


@pytest.mark.parametrize("form", FORMS)
def test_a_pocket_at_a_point_has_each_exports_voltage(program, tmp_path, form):
    (first := tmp_path / "first").write_bytes(FORMS[form](404))
    with founded(program, tmp_path, {"solo": first}) as centers:
        replica, watcher = centers["solo"]
        for number, kv in enumerate((370, 390), 1):
            submitted(watcher.take(f"{number}.export", FORMS[form](kv)))
            assert replica.outcome(number)["state"] == "published"
            assert edge_kv([replica.get(f"/v1/solutions/{number}/area")]) == pytest.approx(kv, abs=0.2)
        assert sum("registered" in line for line in watcher.said) == 1


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize("form", FORMS)
def test_a_pocket_of_a_whole_network_is_live(program, tmp_path, form, cut):
    with imported(program, tmp_path / "whole", FORMS[form](370), "--areas", cut) as federation:
        assert edge_kv(areas(federation)) == pytest.approx(370, abs=0.2)


@pytest.mark.parametrize(("second_mw", "is_solved"), [(5, False), (100, True)])
def test_a_point_takes_over_from_its_like_and_not_from_a_far_greater_one(program, tmp_path, second_mw, is_solved):
    with imported(program, tmp_path / "whole", iidm_pocket(400, second_mw=second_mw), "--areas", 1) as federation:
        [area] = areas(federation)
    [infeed] = (outage["key"] for outage in area["contingencies"] if outage["id"] == "Infeed")
    assert (infeed not in [row["contingency"] for row in area["no_solution"]]) == is_solved


FARMS = {
    "unit": '<generator id="Farm" energySource="WIND" minP="0" maxP="{0}" voltageRegulatorOn="false" targetP="{0}" '
    'targetQ="0" @><minMaxReactiveLimits minQ="0" maxQ="0"/></generator>',
    "negative load": '<load id="Farm" loadType="UNDEFINED" p0="-{}" q0="0" @/>',
}


@pytest.mark.parametrize("second_mw", [0, 5])
@pytest.mark.parametrize("farm", FARMS)
def test_points_replace_a_pockets_own_generation_but_no_far_greater_point(program, tmp_path, farm, second_mw):
    content = iidm_pocket(400, second_mw=second_mw, farm=FARMS[farm], farm_mw=400)
    with imported(program, tmp_path / "whole", content, "--areas", 1) as federation:
        [area] = areas(federation)
        key = {outage["id"]: outage["key"] for outage in area["contingencies"]}
        unsolved = [row["contingency"] for row in area["no_solution"]]
        assert key["Lane"] not in unsolved
        assert not second_mw or key["Infeed"] in unsolved
        flows = flows_in([federation.replicas[0].get(f"/v1/solutions/1/area?contingency={key['Lane']}")])
    assert -sum(flows[name][0] for name in ("Infeed", "Second") if name in flows) == pytest.approx(
        500 + second_mw, abs=1
    )


def test_a_point_feeds_a_part_whose_unit_is_small(program, tmp_path):
    with imported(program, tmp_path / "whole", iidm_pocket(400, unit="Mill race"), "--areas", 1) as federation:
        [area] = areas(federation)
    [spur] = (outage["key"] for outage in area["contingencies"] if outage["id"] == "Lane")
    assert spur not in [row["contingency"] for row in area["no_solution"]]
    assert sum(row["lost_load_mw"] for row in area["losses"] if row["contingency"] == spur) == 0


@pytest.mark.parametrize("sizes", [(20, 200, 20), (200, 20, 200)], ids=str)
def test_an_area_becomes_a_pocket_and_ceases_to_be_one_on_the_same_model(program, tmp_path, sizes):
    case = solved(program, tmp_path, town("pg=10 pt=20 qt=90 qb=-90"))
    exports = [raw(changed(case, "generator", f"pt={mw}")) for mw in sizes]
    with own_files(program, tmp_path, {"west": exports[0]}) as centers:
        replica, watcher = centers["west"]
        for number, (export, mw) in enumerate(zip(exports, sizes, strict=True), 1):
            submitted(watcher.take(f"{number}.raw", export))
            assert replica.outcome(number)["state"] == "published"
            area = replica.get(f"/v1/solutions/{number}/area")
            [spur] = (outage["key"] for outage in area["contingencies"] if outage["id"] == "L-3-4-1")
            lost_mw = sum(row["lost_load_mw"] for row in area["losses"] if row["contingency"] == spur)
            assert lost_mw == pytest.approx(0 if mw == 20 else 110)
            program.succeed("verify", "--config", tmp_path / "west/FED/centers/west/replica-0.toml", number)
        assert sum("registered" in line for line in watcher.said) == 1


def test_an_estimate_keeps_an_area_with_a_small_unit_fed(program, tmp_path):
    export = raw(solved(program, tmp_path, town("pg=10 pt=10 qt=3 qb=-3", area_of_3=2, area_of_4=2)))
    with own_files(program, tmp_path, {"west": export, "east": export}) as centers:
        first_cycle_mw(centers, dict.fromkeys(centers, export))
        for asker, absent in (("west", "east"), ("east", "west")):
            replica, _ = centers[asker]
            exact, estimate = replica.get("/v1/solutions/1/area"), studied(replica, absent=[absent], changes=HEADER)
            assert [bus["vm_pu"] for bus in estimate["buses"]] == pytest.approx(
                [bus["vm_pu"] for bus in exact["buses"]], abs=1e-3
            )
            assert len(estimate["no_solution"]) == len(exact["no_solution"]), asker
