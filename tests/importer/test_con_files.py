"""Each statement of a .con or .sub file is understood, or named."""

import csv

import pytest
from raw_records import PLAIN, SPLIT, changed, raw

CASE = changed(changed(PLAIN, "bus", "area=2 zone=7", row=3), "bus", "area=2 owner=9")
RULE, LINES = "SINGLE BRANCH IN SUBSYSTEM 'Grid'", {"L_1_2_1", "L_1_3_1"}


@pytest.fixture
def listing(read, tmp_path):
    def with_list(statements, selectors="", case=CASE, **options):
        (tmp_path / "list.con").write_text(f"{statements}\nEND\n", "cp1252")
        (tmp_path / "list.sub").write_text(f"/ Montréal\nSUBSYSTEM 'GRID'\n{selectors}\nEND\nEND\n", "cp1252")
        return read(raw(case), own=True, outages=str(tmp_path / "list.con"), **options)

    return with_list


@pytest.mark.parametrize(
    ("selectors", "outages"),
    [
        ("KV 230", LINES),
        ("KV 230 # The grid\nSCALE ALL FOR EXPORT", LINES),
        ("AREA 1\nSKIP BUS 3", {"L_1_2_1"}),
        ("AREA 1\nZONE 7", LINES | {"L_2_4_1"}),
        ("BUSES 3 4\nOWNER 9", {"T_3_4_5_1"}),
        ("JOIN 'HIGH'\nAREAS 1 2\nKVRANGE 200 400\nEND", LINES),
    ],
)
def test_a_rule_covers_its_subsystem(listing, selectors, outages):
    assert listing(RULE, selectors).outage_ids() == outages


def test_a_line_that_is_not_understood_and_an_empty_rule_are_named(listing):
    assert listing(RULE, "AERA 1").refuses("line 3", "list.sub", "AERA 1")
    assert listing(RULE, "AREA 3").lists("no outage", "GRID")


def test_a_rule_leaves_other_areas_to_their_centers(listing):
    model = listing(RULE, "AREAS 1 2", area=2)
    assert model.outage_ids() == {"L_2_4_1"} and model.lists("other areas", "L_1_2_1", "T_3_4_5_1")


@pytest.mark.parametrize(
    ("statement", "elements"),
    [
        ("DISCONNECT THREEWINDING AT BUS 5 TO BUS 3 TO BUS 4 CIRCUIT 1", ["T-3-4-5-1 winding 3"]),
        ("OPEN BRANCH FROM BUS 5 TO BUS 3 TO BUS 4", [f"T-3-4-5-1 winding {side}" for side in "123"]),
        ("TRIP BUS 1 / Montréal", ["B1"]),
        ("OPEN BUS 3", ["VL2-Busbar-4", "VL2:5"]),
        ("CLOSE LINE FROM BUS 1 TO BUS 2 / the spare", ["A/B actions"]),
        ("MOVE 5 MW LOAD FROM BUS 3 TO BUS 2 /* it's spare */", ["A/B actions"]),
    ],
)
def test_a_statement_takes_what_it_names(listing, statement, elements):
    model = listing(f"CONTINGENCY 'A/B'\n{statement}\nEND", case=SPLIT)
    assert [row["element"] for row in csv.DictReader(model.outages.splitlines())] == [*elements, ""], model.said
