"""Each statement of a .con or .sub file is understood, or named."""

import csv

import pytest
from raw_records import LINK, PLAIN, SPLIT, changed, network, raw
from raw_ring import Ring
from sample_networks import FEEDERS, MOVE_ALL, ring_with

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


NAMED = changed(changed(PLAIN, "bus", "name='MILL'", row=0), "bus", "name='DAM2'", row=1)
NAMED = changed(NAMED, "bus", "name='MILL'", row=3) | LINK | network(swshunt=["ibus=2 binit=10 n1=1 b1=10"])


@pytest.mark.parametrize(
    ("statement", "plain"),
    [
        ("OPEN LINE FROM BUS 'Mill    230.00' TO BUS 'DAM2'", "OPEN LINE FROM BUS 1 TO BUS 2"),
        ('OPEN LINE FROM BUS "DAM2230.0" TO BUS "MILL 115"', "OPEN LINE FROM BUS 2 TO BUS 4"),
        ("REMOVE SWSHUNT '1 ' FROM BUS 2", "REMOVE SWSHUNT FROM BUS 2"),
        ("DISCONNECT LOAD 1 FROM BUS 3", "REMOVE LOAD 1 FROM BUS 3"),
        ("TRIP UNIT 1 FROM BUS 2", "REMOVE MACHINE 1 FROM BUS 2"),
        ("REDUCE BUS 3 LOAD BY 10 MW", "DECREASE BUS 3 LOAD BY 10 MW"),
        ("MOVE 10 % LOAD FROM BUS 3 TO BUS 2", "MOVE 10 PERCENT LOAD FROM BUS 3 TO BUS 2"),
    ],
)
def test_a_statement_may_be_spelled_otherwise(listing, statement, plain):
    found = listing(f"BUSNAMES\nCONTINGENCY \"BUS 'X'\"\n{statement}\nEND", case=NAMED)
    assert found.text, found.said
    assert found == listing(f"BUSNUMBERS\nCONTINGENCY \"BUS 'X'\"\n{plain}\nEND", case=NAMED)


@pytest.mark.parametrize(("name", "cause"), [("MILL", "several buses"), ("MILL 20", "no bus"), ("DAM", "no bus")])
def test_a_name_must_fit_one_bus(listing, name, cause):
    assert listing(f"CONTINGENCY ONLY\nDISCONNECT BUS '{name}'\nEND", case=NAMED).refuses("list.con", cause, name)


def test_a_dc_line_may_be_blocked(listing):
    model = listing("CONTINGENCY ONLY\nBLOCK VSCDC 'Link'\nEND", case=NAMED)
    assert {(row["kind"], row["element"]) for row in csv.DictReader(model.outages.splitlines())} == {
        ("dcline", "VscDcTransmissionLine-LINK"),
        ("", ""),
    }, model.said
    assert listing("CONTINGENCY ONLY\nBLOCK TWOTERMDC 'LINK'\nEND", case=NAMED).refuses("lacks", "ONLY")


LONG_LINE = network(
    bus=["ibus=1 baskv=230 ide=3", *(f"ibus={bus} baskv=230" for bus in (2, 8, 9))],
    load=["ibus=2 pl=100"],
    generator=["ibus=1 pg=100 pt=300 pb=0"],
    acline=[f"{ends} xpu=0.05" for ends in ("ibus=1 jbus=2", "ibus=1 jbus=9", "ibus=8 jbus=9 ckt=2", "ibus=8 jbus=2")],
    msline=["ibus=1 jbus=-2 mslid='&1' dum1=9 dum2=8"],
)


@pytest.mark.parametrize(
    ("line", "elements"),
    [
        ("1 TO BUS 2 CKT &1", ["L-1-9-1", "L-8-9-2", "L-8-2-1"]),
        ("2 TO BUS 1 CKT '&1'", ["L-1-9-1", "L-8-9-2", "L-8-2-1"]),
        ("1 TO BUS 2 CKT 1", ["L-1-2-1"]),
    ],
)
def test_a_multi_section_line_opens_whole(listing, line, elements):
    model = listing(f"CONTINGENCY LONG\nOPEN LINE FROM BUS {line}\nEND", case=LONG_LINE)
    assert [row["element"] for row in csv.DictReader(model.outages.splitlines())] == [*elements, ""], model.said


@pytest.mark.parametrize(
    "statement",
    [
        "OPEN LINE FROM BUS 1 TO BUS 2 CKT &2",
        "MOVE 101 PERCENT LOAD FROM BUS 2 TO BUS 2",
        "MOVE 10 PERCENT GENERATION FROM BUS 1 TO BUS 1",
    ],
)
def test_a_statement_that_has_no_meaning_here_is_named(listing, statement):
    assert listing(f"CONTINGENCY ODD\n{statement}\nEND", case=LONG_LINE).refuses("ODD")


@pytest.mark.parametrize("count", [16, 17, 200])
def test_a_list_may_have_many_moves(program, tmp_path, count):
    (network_file := tmp_path / "case.raw").write_bytes(raw(FEEDERS))
    outages = "".join(f"CONTINGENCY C{number}\n{MOVE_ALL}\nEND\n" for number in range(count))
    (listed := tmp_path / "list.con").write_text(f"{outages}END\n")
    result = program.run("import", network_file, tmp_path / "study", "--outages", listed)
    assert result.returncode == 0, result.stderr
    listed.write_text(f"{outages}SINGLE THING\nEND\n")
    refusal = program.run("import", network_file, tmp_path / "other", "--outages", listed)
    assert (refusal.returncode, "SINGLE THING" in refusal.stderr) == (2, True), refusal.stderr


OWN_AREA = "SUBSYSTEM 'A'\nAREA 1\nEND\n"


def each_branch(folder, subsystems):
    (folder / "list.sub").write_text(subsystems + "END\n")
    (folder / "list.con").write_text("SINGLE BRANCH IN SUBSYSTEM 'A'\nEND\n")
    return str(folder / "list.con")


def test_a_rule_covers_a_transformer_with_the_circuit_of_a_line(read, tmp_path):
    rule = each_branch(tmp_path, OWN_AREA)
    apart, alike = read(Ring().raw(), outages=rule), read(ring_with(b"1,2,0,'P'", b"1,2,0,'1'"), outages=rule)
    assert len(alike.outage_ids()) == len(apart.outage_ids()) or "T-1-2-1" in alike.said, "an outage is missing"


def test_a_subsystem_may_have_participation_factors(read, tmp_path):
    rule = each_branch(tmp_path, OWN_AREA + "SUBSYSTEM 'EXPORT'\nBUS 1\nPARTICIPATE\nBUS 1 100\nEND\nEND\n")
    model = read(Ring().raw(), outages=rule)
    assert model.text, model.said


def test_a_list_may_name_a_fixed_shunt_of_no_size(read, tmp_path):
    (listed := tmp_path / "list.con").write_text("CONTINGENCY BANK\nREMOVE SHUNT 1 FROM BUS 2\nEND\nEND\n")
    sized, empty = (
        read(raw(changed(PLAIN, "fixshunt", f"bl={mvar}")), own=True, outages=str(listed)) for mvar in (5, 0)
    )
    assert sized.outage_ids() == {"BANK"}, sized.said
    assert empty.text or empty.refuses("B2-SH1"), empty.said
    assert empty.outage_ids() == {"BANK"}, empty.said


def test_a_statement_that_fits_a_line_and_a_transformer_has_both_studied(read, tmp_path):
    (listed := tmp_path / "list.con").write_text("CONTINGENCY ONE\nOPEN BRANCH FROM BUS 1 TO BUS 2\nEND\nEND\n")
    model = read(raw(changed(PLAIN, "transformer", "ibus=1 jbus=2")), own=True, outages=str(listed))
    assert model.outages.splitlines()[1:-1] == ["ONE,branch,L-1-2-1", "ONE other branch,branch,T-1-2-1"]
    assert model.lists("both a line and a transformer", "ONE")


TIED = network(
    bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230", "ibus=3 baskv=230 area=2", "ibus=4 baskv=230 area=2"],
    load=["ibus=4 pl=50"],
    generator=["ibus=1 pg=50"],
    acline=[f"ibus={one} jbus={other} xpu=0.1" for one, other in ("12", "23", "34", "14")],
    msline=["ibus=1 jbus=4 mslid='&1' dum1=2 dum2=3"],
)


def test_a_multi_section_tie_is_opened_as_far_as_the_area_has_it(listing):
    model = listing("CONTINGENCY TIE\nOPEN LINE FROM BUS 1 TO BUS 4 CKT &1\nEND", case=TIED, area=1)
    assert [row["element"] for row in csv.DictReader(model.outages.splitlines())] == ["L-1-2-1", "L-2-3-1", ""]
    assert model.lists("charging stays on", "L-3-4-1")


@pytest.mark.parametrize("abroad", ["OPEN LINE FROM BUS 3 TO BUS 4", "DISCONNECT BUS 4", "SET BUS 4 LOAD TO 9 MW"])
def test_a_neighbours_outage_is_left_to_it_and_none_is_studied_in_part(listing, abroad):
    own = "CONTINGENCY OWN\nOPEN LINE FROM BUS 1 TO BUS 2\n"
    model = listing(f"{own}END\nCONTINGENCY FAR\n{abroad}\nEND", case=TIED, area=1)
    assert model.outage_ids() == {"OWN"} and model.lists("left to their owners", "FAR")
    assert listing(f"{own}{abroad}\nEND", case=TIED, area=1).refuses("another area's equipment", "OWN")


@pytest.mark.parametrize("start", ["id\tkind\telement\n", "Contingency list for winter\nid\tkind\telement\n"])
def test_a_list_with_tielines_header_is_no_con_file(read, tmp_path, start):
    (listed := tmp_path / "list.csv").write_text(text := f"{start}Contingency 1\tbranch\tL-1-2-1\nend\t\t\n")
    assert read(raw(CASE), own=True, outages=str(listed)).outages == text
