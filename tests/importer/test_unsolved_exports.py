"""A flow to a non-member is taken only from voltages that balance."""

import copy

import pytest
from assessing import own_files
from founding import own_flows, submitted
from raw_records import changed, network, raw
from solving import solved

CASE = network(
    bus=[
        "ibus=1 baskv=230 ide=3",
        *(f"ibus={bus} baskv=230" for bus in (2, 3, 4)),
        *(f"ibus={bus} baskv=230 area=2" for bus in (5, 6)),
    ],
    load=["ibus=2 pl=40 ql=5", "ibus=3 pl=30 ql=5", "ibus=4 pl=30 ql=5", "ibus=6 pl=1", "ibus=5 pl=250 ql=60"],
    generator=["ibus=1 pg=350 pt=900 pb=0"],
    acline=[f"ibus={one} jbus={other} rpu=0.002 xpu=0.02" for one, other in ("12", "23", "34", "24", "45", "56")],
)


@pytest.fixture(scope="module")
def good(program, tmp_path_factory):
    return solved(program, tmp_path_factory.mktemp("solved"), CASE)


def with_voltages(case, **columns):
    case = copy.deepcopy(case)
    for column, values in columns.items():
        for bus, value in zip(case["bus"], [*values, values[-1]], strict=True):
            bus[column] = str(value)
    return case


def bad_exports(good):
    return {
        "diverged": with_voltages(good, vm=[1, 0.74, 1.38, 0.61, 0.55], va=[0, -31, 55, -40, -38]),
        "flat but for the swing": with_voltages(good, vm=[1] * 5, va=[12, 0, 0, 0, 0]),
        "flat at the swing's angle": with_voltages(good, vm=[1] * 5, va=[12] * 5),
        "of a DC power flow": with_voltages(good, vm=[1] * 5),
        "stale abroad": changed(good, "load", "pl=50"),
        "stale at the tie's own end": changed(good, "load", "pl=80", row=2),
    }


def test_each_unsolved_export_is_refused(program, tmp_path, good):
    with own_files(program, tmp_path, {"west": raw(good)}) as centers:
        _, watcher = centers["west"]
        for number, (kind, case) in enumerate(bad_exports(good).items(), 1):
            verdict = watcher.take(f"{number}.raw", raw(case))
            assert "refused" in verdict and "L-4-5-1" in verdict, kind
        submitted(watcher.take("9.raw", raw(good)))
        assert own_flows(centers, 9)["L-4-5-1"][0] == pytest.approx(252.6, abs=0.5)


def test_an_importer_that_starts_on_an_unsolved_file_refuses_it_too(program, tmp_path):
    with own_files(program, tmp_path, {"west": raw(CASE)}) as centers:
        assert "export a solved state" in centers["west"][1].take("1.raw", raw(CASE))


def test_a_first_import_names_the_ties(read, good):
    assert not read(raw(good), own=True, area=1).lists("holds no solution")
    for kind, case in bad_exports(good).items():
        assert read(raw(case), own=True, area=1).lists("holds no solution", "L-4-5-1"), kind


def test_a_neighbours_equipment_that_is_left_out_need_not_balance(read, good):
    case = changed(good, "load", "pl=50") | network(indmach=["ibus=5 imid='1' stat=1"])
    assert not read(raw(case), own=True, area=1).lists("holds no solution")


def test_a_file_is_told_of_buses_that_do_not_balance_though_they_have_units_or_are_many(program, tmp_path, good):
    stated = good | {
        "generator": good["generator"] + network(generator=["ibus=3 pg=50 pt=50 pb=50 qt=0 qb=0"])["generator"]
    }
    for name, case in (("unit", changed(stated, "bus", "ide=2", row=2)), ("many", bad_exports(good)["diverged"])):
        (file := tmp_path / f"{name}.raw").write_bytes(raw(case))
        assert "B3 by" in program.succeed("import", file, tmp_path / name)
