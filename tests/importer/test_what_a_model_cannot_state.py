"""Equipment that is imported, but with less than its file says."""

import pytest
from founding import founded, submitted
from importing import areas, published
from open_bugs import open_bug, promised
from raw_records import LINK, PLAIN, changed, network, raw
from raw_ring import Ring
from test_ucte_columns import COUPLER, ucte


def imported(program, file, content):
    file.write_bytes(content)
    program.succeed("import", file, file.with_name("study"))
    return published(program, file.with_name("study"))


@open_bug("overload-of-a-coupler-is-not-judged")
def test_a_coupler_above_its_rating_is_a_violation(program, tmp_path):
    """It is rated at 500 A, and alone feeds 400 MW at 400 kV."""
    with imported(program, tmp_path / "town.uct", ucte().partition(b"##R")[0]) as federation:
        (area,) = areas(federation)
    assert area["lost_load_mw"] == 0 and max(bus["vm_pu"] for bus in area["buses"]) < 1.1
    promised(COUPLER in str(area["violations"]), "577 A are no violation")


@open_bug("dc-line-between-members-is-never-lost-whole")
def test_one_of_its_owners_studies_the_loss_of_a_dc_line(read):
    case, name = changed(PLAIN, "bus", "area=2", row=3) | LINK, "VscDcTransmissionLine-LINK"
    assert name in read(raw(case)).outage_ids()
    west, east = (read(raw(case), own=True, area=area).outage_ids() for area in (1, 2))
    assert west and east
    promised(name in west | east, "no list takes out both ends")


@open_bug("outage-of-a-unit-lowers-its-plants-share")
def test_a_plant_keeps_its_rmpct_when_it_loses_a_unit(program, tmp_path):
    case = network(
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
    with imported(program, tmp_path / "plants.raw", raw(case)) as federation:
        (before,) = areas(federation)
        (key,) = (outage["key"] for outage in before["contingencies"] if outage["id"] == "B3-G2")
        after = federation.replicas[0].get(f"/v1/solutions/1/area?contingency={key}")

    def shares_evenly(area):
        mvar = [sum(unit["q_mvar"] for unit in area["generators"] if bus in unit["name"]) for bus in ("B2", "B3")]
        assert min(mvar) > 10
        return mvar[0] == pytest.approx(mvar[1], abs=0.5)

    assert shares_evenly(before)
    promised(shares_evenly(after), "the plant's share has fallen")


@open_bug("raw-shunt-of-no-size-gets-a-list-refused")
def test_a_list_may_name_a_fixed_shunt_of_no_size(read, tmp_path):
    (listed := tmp_path / "list.con").write_text("CONTINGENCY BANK\nREMOVE SHUNT 1 FROM BUS 2\nEND\nEND\n")
    sized, empty = (
        read(raw(changed(PLAIN, "fixshunt", f"bl={mvar}")), own=True, outages=str(listed)) for mvar in (5, 0)
    )
    assert sized.outage_ids() == {"BANK"}, sized.said
    assert empty.text or empty.refuses("B2-SH1"), empty.said
    promised(empty.outage_ids() == {"BANK"}, empty.said)


@open_bug("tap-between-steps-registers-a-new-model")
def test_a_tap_moves_without_a_new_model_though_its_transformer_is_magnetised(program, tmp_path):
    def export(ratio):
        return Ring(ratio=ratio).raw().replace(b"'T',1,1,1,0,0", b"'T',1,1,1,0.001,-0.005")

    (first := tmp_path / "first.raw").write_bytes(export(1.0125))
    with founded(program, tmp_path, {"solo": first}) as centers:
        before, still, moved = (
            submitted(centers["solo"][1].take(f"{cycle}.raw", export(ratio)))[1]
            for cycle, ratio in enumerate((1.0125, 1.0125, 1.02), 1)
        )
    assert still == before
    promised(moved == before, "it has registered a model")
