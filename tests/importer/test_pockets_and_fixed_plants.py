"""Parts without a unit that can carry them, and plants that keep their output."""

import pytest
from founding import OwnCenter, founded, submitted
from importing import published
from raw_records import network, raw
from studying import HEADER, done
from test_lists_of_load_changes import BAY
from test_lost_in_import import FEEDERS, study_of
from test_namesakes_and_mixed_loads import drawn_after
from test_pockets_fed_by_outsiders import west


def studied(replica, change):
    study = done(replica, snapshot=1, changes=f"{HEADER}{change}\n")["study"]
    return replica.get(f"/v1/studies/{study}/area")


def test_an_outsider_with_only_a_solar_plant_feeds_no_cut_off_feeder(program, tmp_path):
    export = raw(
        network(
            bus=[
                "ibus=1 baskv=230 ide=3 area=1",
                "ibus=2 baskv=230 area=1 vm=0.99999 va=-0.2578",
                "ibus=3 baskv=230 ide=2 area=2 vm=0.99999 va=-0.2292",
                "ibus=4 baskv=230 area=1 vm=0.9998 va=-1.1462",
            ],
            load=["ibus=2 pl=50", "ibus=4 pl=200"],
            generator=["ibus=1 pg=245 pt=600 pb=0", "ibus=3 pg=5 pt=5 pb=5 qt=0 qb=0"],
            acline=[f"ibus={one} jbus={other} xpu=0.01" for one, other in ((1, 2), (2, 3), (1, 4))],
        )
    )
    (file := tmp_path / "first.raw").write_bytes(export)
    with founded(program, tmp_path, {"west": file}, by_area=True) as centers:
        replica, watcher = centers["west"]
        submitted(watcher.take("1.raw", export))
        assert replica.outcome(1)["state"] == "published"
        lost_mw = studied(replica, "branch,L-1-2-1,status,0")["lost_load_mw"]
    assert lost_mw == pytest.approx(50)


def test_a_grid_that_its_reference_unit_balances_is_no_pocket(program, tmp_path):
    """Bus 3 feeds in 50 MW and holds no voltage. With one line, bus 2 falls to 0.943 pu."""
    case = network(
        bus=[
            "ibus=1 baskv=230 ide=3 area=1",
            "ibus=2 baskv=230 area=1 vm=0.974726 va=-3.67636",
            "ibus=3 baskv=230 area=2 vm=0.974672 va=-3.07326",
        ],
        load=["ibus=2 pl=300 ql=90", "ibus=3 pl=-50"],
        generator=["ibus=1 pg=250 pt=0 pb=0"],
        acline=["ibus=1 jbus=2 xpu=0.05", "ibus=1 jbus=2 ckt=2 xpu=0.05", "ibus=2 jbus=3 xpu=0.02"],
    )
    model, folder = study_of(program, tmp_path, case, "--own", "--area", 1), tmp_path / "west/FED"
    program.succeed(
        *("init", folder, "--name", "west", "--id", 1, "--replica", "127.0.0.1:21002"),
        *("--model", model / "model.csv", "--contingencies", model / "contingencies.csv"),
    )
    card = folder / "centers/west/card.toml"
    program.succeed("federate", card, "--out", folder / "federation.toml", "--slack", "reference")
    readings = f"{HEADER}gen,B1-G1,pg,250\nload,B2-L1,p,300\nload,B2-L1,q,90\nboundary,L-2-3-1,p,-50\n"
    readings += "boundary,L-2-3-1,q,0\nend,,,\n"
    with OwnCenter(program, folder).running() as federation:
        assert federation.publish(1, {"west": readings.encode()}).solution
        [replica] = federation.replicas
        outages = replica.get("/v1/solutions/1/area")["contingencies"]
        [key] = (each["key"] for each in outages if each["id"] == "L-1-2-1")
        lowest_pu = min(bus["vm_pu"] for bus in replica.get(f"/v1/solutions/1/area?contingency={key}")["buses"])
    assert lowest_pu == pytest.approx(0.943, abs=0.001)


def test_a_plant_without_a_reactive_range_makes_what_a_study_states(program, tmp_path):
    case = network(
        bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230 ide=2"],
        load=["ibus=2 pl=100 ql=30"],
        generator=["ibus=1 pg=80 pt=300 pb=0", "ibus=2 pg=20 pt=20 pb=0 qg=5 qt=5 qb=5"],
        acline=["ibus=1 jbus=2 xpu=0.05"],
    )
    with published(program, study_of(program, tmp_path, case)) as federation:
        units = studied(federation.replicas[0], "gen,B2-G1,qg,-20")["generators"]
    [mvar] = (unit["q_mvar"] for unit in units if unit["name"] == "B2-G1")
    assert mvar == pytest.approx(-20)


def test_either_tie_of_a_solar_farm_takes_over_from_the_other(program, tmp_path):
    export = raw(
        network(
            bus=[
                "ibus=1 baskv=230 ide=3 area=1",
                "ibus=2 baskv=230 ide=2 area=2 va=-0.2865",
                "ibus=3 baskv=230 ide=2 area=1 vm=0.99998 va=0.0573",
            ],
            load=["ibus=1 pl=50", "ibus=2 pl=220"],
            generator=[
                "ibus=1 pg=100 pt=300 pb=0",
                "ibus=2 pg=50 pt=300 pb=0",
                "ibus=3 pg=120 pt=120 pb=120 qt=0 qb=0",
            ],
            acline=["ibus=1 jbus=2 xpu=0.01", *(f"ibus=2 jbus=3 ckt={circuit} xpu=0.01 rate1=80" for circuit in "12")],
        )
    )
    with west(program, tmp_path, export) as results:
        area = results(1, export)
    outages = {each["key"]: each["id"] for each in area["contingencies"]}
    overloading = {outages[each["contingency"]] for each in area["violations"]}
    assert overloading == {"L-2-3-1", "L-2-3-2"}


def test_a_load_beside_a_solar_plant_behind_an_open_breaker_bears_no_part(program, tmp_path):
    case = FEEDERS | network(load=["ibus=2 pl=100", "ibus=2 loadid='2' pl=100"]) | BAY
    plant = network(
        generator=["ibus=2 machid='1' pg=20 pt=20 pb=20 qt=0 qb=0"], subterm=["ibus=2 inode=2 type='M' eqid='1'"]
    )
    case |= {table: case[table] + rows for table, rows in plant.items()}
    mw, _ = drawn_after(program, tmp_path, case, "INCREASE BUS 2 LOAD BY 70 MW")
    assert mw == pytest.approx(170, abs=0.1)
