"""RMPCT is the share of a plant, however many of its units run."""

import pytest
from founding import founded, own_flows, submitted
from importing import areas, imported
from open_bugs import promised
from raw_records import changed, network, raw

PLANTS = network(
    bus=[f"ibus={bus} baskv=230 ide={kind}" for bus, kind in enumerate((3, 2, 2, 1), 1)],
    load=["ibus=4 loadid='1' pl=150 ql=80"],
    generator=[
        "ibus=1 pg=90 pt=600 pb=0",
        *(
            f"ibus={bus} machid='{unit}' pg=20 pt=100 pb=0 qt=200 qb=-200 vs=1 ireg=4 rmpct=50"
            for bus, unit in ((2, 1), (3, 1), (3, 2))
        ),
    ],
    acline=[f"ibus={bus} jbus=4 ckt='1' xpu=0.05" for bus in (1, 2, 3)],
)


def test_a_plant_keeps_its_rmpct_when_it_loses_a_unit(program, tmp_path):
    with imported(program, tmp_path / "plants.raw", raw(PLANTS)) as federation:
        (before,) = areas(federation)
        (key,) = (outage["key"] for outage in before["contingencies"] if outage["id"] == "B3-G2")
        after = federation.replicas[0].get(f"/v1/solutions/1/area?contingency={key}")

    def shares_evenly(area):
        mvar = [sum(unit["q_mvar"] for unit in area["generators"] if bus in unit["name"]) for bus in ("B2", "B3")]
        assert min(mvar) > 10
        return mvar[0] == pytest.approx(mvar[1], abs=0.5)

    assert shares_evenly(before)
    promised(shares_evenly(after), "the plant's share has fallen")


def test_a_unit_of_such_a_plant_stops_without_a_new_model(program, tmp_path):
    (first := tmp_path / "first.raw").write_bytes(raw(PLANTS))
    with founded(program, tmp_path, {"solo": first}) as centers:
        _, before = submitted(centers["solo"][1].take("1.raw", raw(PLANTS)))
        _, after = submitted(centers["solo"][1].take("2.raw", raw(changed(PLANTS, "generator", "stat=0"))))
        flows = own_flows(centers, 2)
    assert after == before and flows["L-3-4-1"][1] == pytest.approx(flows["L-2-4-1"][1], abs=0.02)
