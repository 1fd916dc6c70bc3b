"""Drawn networks of three areas, of which two are members, have the voltages of their solved files."""

import json
import random
import subprocess
from pathlib import Path

import pytest
from founding import founded, submitted
from importing import areas, imported
from raw_records import network, raw
from solving import solved


def drawn(seed):
    """By bus its area and load, then the units and the lines. The swing is the non-member's, and units may be small."""
    dice = random.Random(seed)
    buses = [(3, 0), *((area, dice.randint(5, 40)) for area in [1, 2, *dice.choices([1, 2, 3], k=6)])]
    sizes = dice.choice([(5, 10), (10, 200)])
    units = [(bus, 5, dice.choice(sizes)) for bus in dice.sample(range(1, len(buses)), 3)]
    ends = [(dice.randrange(bus), bus) for bus in range(1, len(buses))]
    ends += [dice.sample(range(len(buses)), 2) for _ in range(3)]
    return {"buses": buses, "units": units, "lines": [(*each, round(dice.uniform(0.01, 0.05), 4)) for each in ends]}


def as_raw(program, folder, net):
    kinds = {0: 3} | {bus: 2 for bus, *_ in net["units"]}
    buses = list(enumerate(net["buses"]))
    case = network(
        bus=[f"ibus={bus + 1} baskv=115 ide={kinds.get(bus, 1)} area={area}" for bus, (area, _) in buses],
        load=[f"ibus={bus + 1} pl={mw} ql={mw / 5}" for bus, (_, mw) in buses],
        generator=["ibus=1 pg=100 pt=900 pb=0"]
        + [f"ibus={bus + 1} pg={mw} pt={most} pb=0 qt={most} qb=-{most}" for bus, mw, most in net["units"]],
        acline=[
            f"ibus={one + 1} jbus={other + 1} ckt={circuit} rpu={x_pu / 10} xpu={x_pu}"
            for circuit, (one, other, x_pu) in enumerate(net["lines"], 1)
        ],
    )
    case = solved(program, folder, case)
    return raw(case), {f"B{bus['ibus']}": float(bus["vm"]) for bus in case["bus"]}


def as_pandapower(program, _, net):
    command = [program.importers_python, Path(__file__).with_name("write_solved_pandapower.py"), json.dumps(net)]
    text, voltages = json.loads(subprocess.run(command, check=True, capture_output=True).stdout.splitlines()[-1])
    return text.encode(), voltages


def voltages_in(results):
    return {bus["name"]: bus["vm_pu"] for area in results for bus in area["buses"]}


@pytest.mark.parametrize(
    ("form", "seed"), [*((as_raw, seed) for seed in range(4)), (as_pandapower, 4), (as_pandapower, 5)]
)
def test_the_voltages_are_the_files(program, tmp_path, form, seed):
    content, expected = form(program, tmp_path, drawn(seed))
    with imported(program, file := tmp_path / "export", content) as federation:
        assert voltages_in(areas(federation)) == pytest.approx(expected, abs=1e-4)
    with founded(program, tmp_path, {"west": file, "east": file}, by_area=True) as centers:
        for _, watcher in centers.values():
            submitted(watcher.take("1.txt", content))
        assert [replica.outcome(1)["state"] for replica, _ in centers.values()] == ["published"] * 2
        found = voltages_in(replica.get("/v1/solutions/1/area") for replica, _ in centers.values())
    assert found and found == pytest.approx({bus: expected[bus] for bus in found}, abs=2e-4)
