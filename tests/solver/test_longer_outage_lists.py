"""What an outage list names changes neither the base case nor any other outage."""

import random

import pytest
from named_networks import VALLEY, Solution, extended, rows_of

BREAKER = "name,from_bus,to_bus; Breaker,{},Bay"


def assert_alike(one, other, outage):
    for name, field, tolerance in ("buses", "vm_pu", 1e-4), ("generators", "p_mw", 0.05), ("generators", "q_mvar", 0.1):
        assert other.values(name, field, outage) == pytest.approx(one.values(name, field, outage), abs=tolerance)
    for read in (Solution.listed, Solution.rows) if outage else (Solution.listed,):
        rows, other_rows = (
            sorted((row["name"], row["limit"], row["standing"]) for row in read(each, "violations", outage))
            for each in (one, other)
        )
        assert other_rows == rows, outage
    assert not outage or other.lost_mw(outage) == one.lost_mw(outage)


def check_listing_everything(solve_named, tables, *options):
    def listing(*kinds):
        names = [(kind, row.split(",")[0]) for kind in kinds for row in rows_of(tables.get(kind, ""))[1:]]
        return ";".join(f"{name},{kind},{name}" for kind, name in names)

    short = solve_named(tables, listing("branch"), *options)
    long = solve_named(tables, listing("branch", "switch", "load"), *options)
    assert_alike(short, long, None)
    for outage in short.keys:
        verdicts = [{field: each.verdict(outage)[field] for field in ("reason", "islanding")} for each in (short, long)]
        assert verdicts[0] == verdicts[1]
        if not verdicts[0]["reason"]:
            assert_alike(short, long, outage)
    long.verify()
    return short


REFERENCE_BAY = extended(VALLEY, bus="Bay,400,,1,,", switch=BREAKER.format("Hill")) | {
    "gen": "name,bus,pg_mw,pmax_mw; Main,Bay,0,500; Other,Coast,100,900"
}


@pytest.mark.parametrize("slack", ["shared", "reference"])
def test_a_unit_behind_a_breaker_stands_at_the_reference_bus(solve_named, slack):
    short = check_listing_everything(solve_named, REFERENCE_BAY, "--slack", slack)
    assert short.values("generators", "p_mw")["Main"] > 50


@pytest.mark.parametrize("slack", ["shared", "reference"])
def test_it_leaves_the_reference_bus_with_an_outage_as_with_a_snapshot(solve_named, slack):
    tables = extended(REFERENCE_BAY, branch="Link,Bay,Vale,0.002,0.05,1")
    after = solve_named(tables, "Open,switch,Breaker", "--slack", slack)
    opened = solve_named(tables, "North,branch,North", "--slack", slack, readings="switch,Breaker,status,0")
    assert after.values("generators", "p_mw")["Main"] > 50
    assert after.values("generators", "p_mw", "Open") == pytest.approx(opened.values("generators", "p_mw"), abs=0.05)


def test_loads_of_both_signs_at_one_bus_count_one_by_one(solve_named):
    tables = extended(VALLEY, bus="Farm,400,,1,,1", branch="Track,Vale,Farm,0,0.05,1")
    short = check_listing_everything(solve_named, extended(tables, load="Barn,Farm,100,0,1; Solar,Farm,-90,0,1"))
    assert short.lost_mw("Track") == [100, 90]


def test_a_unit_behind_a_breaker_inherits_its_setpoint(solve_named):
    second = "Second,Bay,10,50,0,-20,20,0,1,1"
    check_listing_everything(
        solve_named, extended(VALLEY, bus="Bay,400,,1,,", switch=BREAKER.format("Hill"), gen=second)
    )


def test_unlimited_units_share_equally_across_a_breaker(solve_named):
    units = "Second,Hill,10,50,0,,,1,1,1; Small,Hill,10,50,0,-5,5,1,1,1; Third,Bay,10,50,0,,,1,1,1"
    check_listing_everything(
        solve_named, extended(VALLEY, bus="Bay,400,,1,,", switch=BREAKER.format("Hill"), gen=units)
    )


def test_a_violation_has_the_tightest_limit_and_the_busbars_name(solve_named):
    short = check_listing_everything(
        solve_named, extended(VALLEY, bus="Bay,400,,1,0.99,", switch=BREAKER.format("Vale"))
    )
    assert short.values("violations", "limit", "North") == {"Vale": 0.99}


def test_switches_to_a_dead_node_join_nothing(solve_named):
    tables = extended(
        VALLEY,
        branch="Lane,Hill,Mill,0,0.2,1",
        load="Works,Mill,80,40,1",
        switch="name,from_bus,to_bus; One,Vale,Dead; Two,Mill,Dead",
    ) | {
        "bus": "name,base_kv,reference,area,vmin_pu,status; Hill,400,1,1,,; Vale,400,,1,0.99,; Coast,400,,2,,;"
        "Mill,400,,1,0.99,; Dead,400,,1,,0"
    }
    assert {row["name"] for row in check_listing_everything(solve_named, tables).listed("violations")} == {
        "Vale",
        "Mill",
    }


def random_stations(seed):
    """A ring with spurs, in two centers. Each station is a tree of switches, and its equipment stands on any node."""
    dice = random.Random(seed)
    nodes = [[f"S{station}N{node}" for node in range(dice.randint(1, 4))] for station in range(7)]
    reference = dice.choice(nodes[0])
    buses, switches, units, loads = [], [], [], []
    for station, own in enumerate(nodes):
        for place, node in enumerate(own):
            vmin = dice.choice([0, 0.95, 0.97, 0.98, 0.99, 0.999])
            buses.append(f"{node},400,{int(node == reference)},{1 + (station in (3, 4))},{vmin},{dice.randint(0, 1)}")
            switches += [f"To {node},{dice.choice(own[:place])},{node}"] if place else []
            loads.append(f"At {node},{dice.choice(own)},{dice.randint(-25, 50)},{dice.randint(0, 15)}")
        for unit in range(dice.randint(1, 3) if station in (0, 3, 6) else 0):
            reach = dice.choice(["inf", 20, 300]) if unit else dice.choice(["inf", 400])
            values = dice.choice([0, 30]) if unit or not station else 30, dice.randint(500, 2000), f"-{reach}", reach
            setpoint = dice.randint(0, 1) if unit else 1
            units.append(",".join(map(str, (f"G{station}U{unit}", dice.choice(own), *values, setpoint))))
    ends = [(0, 1), (1, 2), (2, 3), (3, 4), (4, 0), (1, 5), (2, 6)]
    lines = [f"L{a}{b},{dice.choice(nodes[a])},{dice.choice(nodes[b])},0.004,0.04" for a, b in ends]
    return {
        "bus": ";".join(["name,base_kv,reference,area,vmin_pu,busbar", *buses]),
        "switch": ";".join(["name,from_bus,to_bus", *switches]),
        "branch": ";".join(["name,from_bus,to_bus,r_pu,x_pu", *lines]),
        "gen": ";".join(["name,bus,pg_mw,pmax_mw,qmin_mvar,qmax_mvar,vg_pu", *units]),
        "load": ";".join(["name,bus,p_mw,q_mvar", *loads]),
    }


@pytest.mark.parametrize("seed", range(8))
def test_random_stations(solve_named, seed):
    check_listing_everything(solve_named, random_stations(seed), "--slack", ("shared", "reference")[seed % 2])


def test_only_true_buses_of_the_model_give_way(solve_named):
    tables = extended(VALLEY, load="Works,Bay,900,200,1", switch=BREAKER.format("Vale")) | {
        "bus": "name,base_kv,reference,area,hidden; Hill,400,1,1,; Vale,400,,1,; Bay,400,,1,1; Star,400,,1,1;"
        "Coast,400,,2,",
        "branch": "name,from_bus,to_bus,x_pu; North,Hill,Vale,0.01; South,Hill,Star,0.05; Winding,Star,Vale,0.002;"
        "Tie,Hill,Coast,0.03",
    }
    solution = solve_named(tables, "North,branch,North; Town,load,Town; Breaker,switch,Breaker")
    (collapse,) = [row for row in solution.listed("no_solution", "North") if row["gave_way"]]
    assert [row.get("name") for row in collapse["gave_way"]] in (["Vale"], ["Vale", "Hill"])


def remote_plants(big_range):
    return extended(
        VALLEY,
        bus="East,400,,1,,1; Bay,400,,1,,; West,400,,1,,1",
        branch="Up,East,Vale,0,0.1,1; Down,West,Vale,0,0.1,1",
        switch=BREAKER.format("East"),
    ) | {
        "gen": "name,bus,pg_mw,pmax_mw,qmin_mvar,qmax_mvar,vg_pu,regulated_bus; Main,Hill,300,900,,,1,;"
        f"Small,Bay,10,100,-5,5,1.01,Vale; Big,East,10,100,{big_range},1.01,Vale; Other,West,10,100,-300,300,1.01,Vale"
    }


@pytest.mark.parametrize("big_range", [",", ",60", "-20,"])
def test_a_small_unit_behind_a_breaker_passes_no_share_to_another_plant(solve_named, big_range):
    short = check_listing_everything(solve_named, remote_plants(big_range))
    assert short.values("generators", "q_mvar")["Small"] == pytest.approx(5)


@pytest.mark.parametrize("big_range", [",", ",60"])
def test_that_breaker_opens_in_an_outage_as_in_a_snapshot(solve_named, big_range):
    after = solve_named(remote_plants(big_range), "Open,switch,Breaker")
    opened = solve_named(remote_plants(big_range), "North,branch,North", readings="switch,Breaker,status,0")
    assert after.values("buses", "vm_pu", "Open")["East"] == pytest.approx(
        opened.values("buses", "vm_pu")["East"], abs=1e-4
    )
    after.verify()


def with_rated_breaker(tables):
    return extended(tables, bus="Post,400,,1,,", branch="Breaker,Post,Bay,0,0,1") | {
        "switch": "name,from_bus,to_bus; Breaker,East,Post"
    }


def check_rating_it(solve_named, plain, outages):
    without, with_rating = (solve_named(each, outages) for each in (plain, with_rated_breaker(plain)))
    for outage in (None, *without.keys):
        for name, field, tolerance in ("buses", "vm_pu", 1e-4), ("generators", "q_mvar", 0.1):
            expected, found = (each.values(name, field, outage) for each in (without, with_rating))
            assert {key: found[key] for key in expected} == pytest.approx(expected, abs=tolerance), outage
        small_mvar = without.values("generators", "q_mvar", outage)["Small"]
        assert with_rating.values("branches", "q_to_mvar", outage)["Breaker"] == pytest.approx(small_mvar, abs=0.1)
    with_rating.verify()
    return without


@pytest.mark.parametrize("big_range", [",", ",60", "-20,"])
def test_nor_does_it_behind_a_rated_breaker(solve_named, big_range):
    check_rating_it(solve_named, remote_plants(big_range), "North,branch,North; Big,gen,Big; Other,gen,Other")


@pytest.mark.parametrize("is_compensator", [0, 1])
def test_nor_if_it_reaches_its_limit_only_after_an_outage(solve_named, is_compensator):
    plain = remote_plants(",") | {
        "gen": "name,bus,pg_mw,pmax_mw,qmin_mvar,qmax_mvar,vg_pu,regulated_bus,compensator; Main,Hill,300,900,,,1,,0;"
        f"Small,Bay,0,0,-20,20,0.985,Vale,{is_compensator}; Big,East,10,100,,,0.985,Vale,0;"
        "Other,West,10,100,-300,300,0.985,Vale,0"
    }
    solution = check_rating_it(solve_named, plain, "North,branch,North; Tie,branch,Tie; Port,load,Port")
    before, after = (solution.values("generators", "q_mvar", outage) for outage in (None, "North"))
    assert before["Small"] == pytest.approx(before["Big"], abs=0.1) or is_compensator
    assert before["Small"] < 20 <= after["Small"] + 0.01 < after["Big"]
