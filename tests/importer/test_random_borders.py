"""Centers on their own files get the whole network's state. For CGMES see `test_borders.py`."""

import random

import pytest
from drawn_networks import TwoStations, pandapower_states
from founding import founded, submitted
from importing import areas, imported
from raw_records import network, raw


def state_of(results):
    buses = [bus for area in results for bus in area["buses"]]
    return {(bus["name"], key): scale * bus[key] for bus in buses for key, scale in (("vm_pu", 400), ("va_deg", 1))}


def assert_like_whole(program, folder, whole, west, east, by_area):
    with imported(program, folder / "whole", whole, "--areas", 1) as federation:
        expected = state_of(areas(federation))
    files = {"west": folder / "west.txt", "east": folder / "east.txt"}
    for file, content in zip(files.values(), (west, east), strict=True):
        file.write_bytes(content)
    with founded(program, folder, files, by_area=by_area) as centers:
        for name, (_, watcher) in centers.items():
            submitted(watcher.take("1.txt", files[name].read_bytes()))
        assert [replica.outcome(1)["state"] for replica, _ in centers.values()] == ["published"] * 2
        found = state_of([replica.get("/v1/solutions/1/area") for replica, _ in centers.values()])
    assert found == pytest.approx(expected, abs=0.01)


def two_areas(lines, transformers, breakers=()):
    """Buses 1 and 2 are the west's, and 3 and 4 the east's."""
    return raw(
        network(
            bus=[f"ibus={bus} baskv=230 ide={kind} area={(bus + 1) // 2}" for bus, kind in enumerate((3, 1, 1, 2), 1)],
            load=["ibus=2 pl=100 ql=20", "ibus=3 pl=300 ql=60"],
            generator=["ibus=1 pg=300 pt=900 pb=0 vs=1.02", "ibus=4 pg=100 pt=300 pb=0"],
            acline=["ibus=1 jbus=2 xpu=0.03", "ibus=3 jbus=4 xpu=0.03", *lines],
            transformer=transformers,
            sysswd=breakers,
        )
    )


@pytest.mark.parametrize("seed", range(3))
def test_raw(program, tmp_path, seed):
    """Each file has its lines in another order, and from either end. Most of them share a circuit identifier."""
    dice = random.Random(seed)

    def ends(*buses):
        return "ibus={} jbus={}".format(*dice.sample(buses, 2))

    def status():
        return f"stat={int(dice.random() < 0.7)}"

    lines = [
        (dice.choice((1, 2)), f"xpu={dice.uniform(0.05, 0.4):.4f} bpu={dice.random() / 5:.3f} {status()}")
        for _ in range(6)
    ]
    transformers = [
        f"{ends(2, 4)} ckt='{name}' x1_2=0.2 mag2=-0.01 windv1={dice.uniform(0.95, 1.05):.3f} "
        f"ang1={dice.randint(-5, 5)} {status()} {third}"
        for name, third in zip("ABC", ("", "", "kbus=3 x2_3=0.3 x3_1=0.25"), strict=True)
    ]
    breakers = [f"{ends(2, 3)} ckt='@1' stat={seed % 2}"]
    files = (
        two_areas([f"{ends(bus, 3)} {rest}" for bus, rest in dice.sample(lines, len(lines))], transformers, breakers)
        for _ in range(3)
    )
    assert_like_whole(program, tmp_path, *files, by_area=True)


@pytest.mark.parametrize("own_bus_first", [True, False])
@pytest.mark.parametrize("ratio", [1, 1.05])
def test_a_transformer_may_be_written_from_either_end(program, tmp_path, own_bus_first, ratio):
    """Each winding keeps its ratio, so both files have the same two-port."""
    forth, back = (
        two_areas([], [f"{ends} r1_2=0.01 x1_2=0.1"])
        for ends in (f"ibus=2 jbus=3 ang1=5 windv1={ratio}", f"ibus=3 jbus=2 ang1=-5 windv2={ratio}")
    )
    assert_like_whole(program, tmp_path, forth, *((forth, back) if own_bus_first else (back, forth)), by_area=True)


@pytest.mark.parametrize("seed", range(2))
def test_ucte(program, tmp_path, seed):
    """Each owner has one or two lines to each X-node, open or closed."""
    dice, points = random.Random(seed), [f"XPOIN{index}11" for index in range(8)]
    nodes = {
        "BE": "BPEAK_11              0 3 408.00     0.0     0.0  -400.0     0.0     0.0  -900.0   900.0  -900.0",
        "NL": "NDYKE_11              0 0 400.00   500.0    90.0  -100.0     0.0     0.0  -300.0   900.0  -900.0",
    }
    lines = {
        country: [
            "{} {}".format(*dice.sample([node[:8], point], 2))
            + f" {order} {dice.choice('0008')} 1.0000 {dice.uniform(40, 99):.3f} {dice.uniform(10, 60):.5f}   1000"
            for point in points
            for order in dice.choice(["1", "12"])
        ]
        for country, node in nodes.items()
    }

    def file(*countries):
        own = [text for country in countries for text in (f"##Z{country}", nodes[country])]
        x_nodes = [f"{point}              0 0            0.0     0.0     0.0     0.0" for point in points]
        records = ["##N", *own, "##ZXX", *x_nodes, "##L", *(line for each in countries for line in lines[each])]
        return "\n".join(["##C 2007.05.01", *records, ""]).encode()

    assert_like_whole(program, tmp_path, file("BE", "NL"), file("BE"), file("NL"), by_area=False)


@pytest.mark.parametrize("seed", range(2))
def test_iidm(program, tmp_path, seed):
    stations = TwoStations(random.Random(seed))
    assert_like_whole(program, tmp_path, *map(stations.file, ("AB", "A", "B")), by_area=False)


@pytest.mark.parametrize("seed", range(2))
def test_pandapower(program, tmp_path, seed):
    assert_like_whole(program, tmp_path, *pandapower_states(program, tmp_path, seed, 1) * 3, by_area=True)


def test_the_owner_of_a_tap_changer_gives_a_transformer_its_order(program, tmp_path):
    """The west has the name that sorts first, and a stale ratio."""
    east = two_areas([], ["ibus=3 jbus=2 x1_2=0.1 windv1=1.05 cod1=1 cont1=3 rma1=1.1 rmi1=0.9 ntp1=33"])
    assert_like_whole(program, tmp_path, east, two_areas([], ["ibus=2 jbus=3 x1_2=0.1"]), east, by_area=True)
