"""RAW's records mean in the model what they mean to PSS/E."""

import json

import pytest
import raw_case
from assessing import imported_area, regulating_taps
from raw_records import LINK, PLAIN, SPLIT, changed, network, raw
from raw_ring import Ring
from sample_networks import replaced, ring_with

UNCOUPLED = SPLIT | {"subswd": SPLIT["subswd"][:-1]}
BAND = "vma1=1.0 vmi1=0.97"


def control(model, tap):
    row = model.row("tap", tap)
    watched = row["regulated_bus"] and model.name("bus", row["regulated_bus"])
    return row["regulates"] == "1" and (watched or row["end"], float(row["low"]), float(row["high"]))


@pytest.mark.parametrize(
    ("kind", "table", "name"),
    [
        ("load", "load", "B2-L1"),
        ("generator", "gen", "B2-G1"),
        ("fixshunt", "shunt", "B2-SH1"),
        ("swshunt", "shunt", "B2-SwSH1"),
        ("acline", "branch", "L-1-2-1"),
        ("transformer", "branch", "T-2-4-1"),
    ],
)
def test_equipment_that_is_off_stays_off_in_a_substation(read, kind, table, name):
    for status in "01":
        assert read(raw(changed(UNCOUPLED, kind, f"stat={status}"))).row(table, name)["status"] == status


@pytest.mark.parametrize(("code", "statuses"), [(0, "000"), (2, "101"), (3, "110"), (4, "011")])
def test_one_winding_may_be_off_in_a_substation(read, code, statuses):
    model = read(raw(changed(UNCOUPLED, "transformer", f"stat={code}", row=0)))
    assert "".join(model.row("branch", f"T-3-4-5-1 winding {side}")["status"] for side in "123") == statuses


@pytest.mark.parametrize("revision", [34, 35, 36])
def test_a_substation_that_runs_split_keeps_its_switches(read, revision):
    model = read(raw(SPLIT, revision))
    assert model.said == "" and model.row("switch", "VL2-Sw-1-4-1")["status"] == "0"
    assert model.name("bus", model.row("branch", "T-3-4-5-1 winding 1")["from_bus"]) == "VL2:5"
    assert "L-1-2-1 to breakers" in model.outage_ids()


def test_equipment_without_a_terminal_is_named(read):
    model = read(raw(SPLIT | {"subterm": SPLIT["subterm"][1:]}))
    assert model.lists("terminal", "B2-L1") and len(model.rows("switch")) == 4


def test_a_node_has_the_limits_and_the_area_of_its_own_bus(read):
    case = changed(SPLIT, "bus", "nvlo=0.98 area=2", row=2)
    model = read(raw(case | {"subswd": SPLIT["subswd"][:-1]}))
    assert model.numbers("bus", "VL2-3:2", "vmin_pu", "area") == [0.9, 1]
    assert model.numbers("bus", "VL2-3:5", "vmin_pu", "area") == [0.98, 2]
    assert read(raw(case), own=True, area=1).row("tie", "VL2-Sw-1-4-1")["status"] == "0"


@pytest.mark.parametrize(
    ("fields", "tap", "expected"),
    [
        (f"cod1=-1 cont1=4 {BAND}", "ratio", False),
        (f"cod1=1 cont1=-2 {BAND}", "ratio", ("B2", 0.97, 1)),
        (f"cod1=1 cont1=4 ang1=30 {BAND}", "ratio", ("B4", 0.97, 1)),
        ("cod1=-3 cont1=2 rma1=16 rmi1=-16 vma1=110 vmi1=90", "phase", False),
        *(
            (f"{mode} rma1=16 rmi1=-16 vma1=110 vmi1=90", "phase", ("from", 90, 110))
            for mode in ("cod1=3", "cod1=3 cont1=4", "cod1=5")
        ),
    ],
)
def test_a_tap_regulates_as_its_code_says(read, fields, tap, expected):
    model = read(raw(changed(PLAIN, "transformer", fields)))
    assert control(model, f"T-2-4-1 {tap}") == expected
    assert len(model.rows("tap_step")) == 33 and model.said == ""
    assert model.numbers("branch", "T-2-4-1", "shift_deg") == [30 * ("ang1" in fields)]


def test_controls_that_the_model_lacks_are_named(read):
    assert read(raw(changed(PLAIN, "transformer", "cod1=2"))).lists("left out", "T-2-4-1")
    assert read(raw(changed(PLAIN, "swshunt", "modsw=3"))).lists("left out", "B2-SwSH1")


@pytest.mark.parametrize(
    ("fields", "steps"),
    [("adjm=0", [-60, -30, 0, 20, 40, 60]), ("s1=0", [0, 20, 40, 60]), ("adjm=1 n1=1 n2=1", [-30, -10, 0, 20])],
)
def test_a_switched_shunt_has_the_steps_of_its_blocks(read, fields, steps):
    model = read(raw(changed(PLAIN | {"fixshunt": []}, "swshunt", f"{fields} binit=20")))
    assert [float(step["b_mvar"]) for step in model.rows("shunt_step")] == steps
    assert model.numbers("shunt", "B2-SwSH1", "position", "b_mvar") == [steps.index(20) + 1, 0]


@pytest.mark.parametrize("converter", "12")
def test_a_dc_line_needs_both_converters(read, converter):
    model = read(raw(changed(PLAIN | LINK, "vscdc", f"type{converter}=0")))
    assert [end["status"] for end in model.rows("dc_terminal")] == ["0", "0"]


def test_plants_share_by_rmpct_however_many_units_run(read):
    units = [
        "ibus=1",
        "ibus=2 ireg=3 rmpct=80",
        *(f"ibus=5 machid='{n}' ireg=3 rmpct=20 stat={n % 2}" for n in (1, 2, 3)),
    ]
    model = read(raw(changed(PLAIN, "bus", "ide=2") | network(generator=units)))
    assert [float(unit["key"]) for unit in model.rows("gen") if unit["status"] == "1"] == [0, 80, -20, -20]


def test_a_unit_stands_behind_the_transformer_of_its_record(read):
    model = read(raw(changed(PLAIN, "generator", "mbase=300 xt=0.15 gtap=1.05")))
    unit, branch = model.row("gen", "B2-G1"), model.row("branch", "B2-G1 step-up")
    assert model.numbers("branch", "B2-G1 step-up", "x_pu", "tap") == [0.05, 1.05]
    assert (unit["regulated_bus"], unit["bus"]) == (branch["from_bus"], branch["to_bus"])


@pytest.mark.parametrize("bus", [1, 5])
def test_a_unit_holds_its_own_bus_in_place_of_a_swing_or_isolated_one(read, bus):
    unit = read(raw(changed(changed(PLAIN, "bus", "ide=4"), "generator", f"ireg={bus}"))).row("gen", "B2-G1")
    assert (unit["regulates"], unit["regulated_bus"], unit["vg_pu"]) == ("1", "", "1.04")


def test_a_unit_at_a_load_bus_is_named(read):
    assert read(raw(changed(PLAIN, "generator", "ibus=3"))).lists("type 1", "B3-G1")


@pytest.mark.parametrize(("points", "code"), [("-30,2;0,1;30,2", 0), ("0.9,1;1.1,2", -3)])
def test_a_correction_table_says_by_its_range_what_it_goes_by(read, points, code):
    case = changed(PLAIN, "transformer", f"ang1=15 tab1=1 cod1={code}") | network(impcor=[f"points={points}"])
    assert read(raw(case)).numbers("branch", "T-2-4-1", "x_pu") == [0.15]


@pytest.mark.parametrize("impedances", ["", "cz=2 x2_3=0.05 sbase2_3=50"])
def test_a_correction_table_scales_one_of_three_windings(read, impedances):
    case = changed(PLAIN, "transformer", f"tab2=1 {impedances}", row=0) | network(impcor=["points=0.9,1;1.1,2"])
    found = [float(read(raw(case)).row("branch", f"T-3-4-5-1 winding {side}")["x_pu"]) for side in "123"]
    assert found == pytest.approx([0.05, 0.075, 0.05])
    assert read(raw(changed(case, "transformer", "zcod=1", row=0))).refuses("ZCOD", "T-3-4-5-1")


@pytest.mark.parametrize(
    ("heading", "line", "winding"),
    [("", "A", "MVA"), (",0,0", "MVA", "MVA"), (",1,1", "A", "A"), (",1,-1", "MVA", "A")],
)
def test_ratings_are_in_the_units_that_the_first_line_declares(read, heading, line, winding):
    case = changed(changed(PLAIN, "acline", "rate1=100 rate2=120"), "transformer", "wdg1rate1=100 wdg1rate2=120")
    model = read(raw(case).replace(b"0,100,35", f"0,100,35{heading}".encode()), outage_rating=2)
    for branch, unit in (("L-1-2-1", line), ("T-2-4-1", winding)):
        limits, scale = model.limits(branch), 1 if unit == "MVA" else 1000 / 230 / 3**0.5
        assert {each for _, each, _ in limits} == {unit}
        assert [limits["from", unit, seconds] / scale for seconds in (float("inf"), 600)] == pytest.approx([100, 120])


def test_a_swing_unit_holds_its_own_bus(read):
    model = read(raw(changed(PLAIN, "generator", "ireg=3", row=0)))
    assert model.row("gen", "B1-G1")["regulated_bus"] == "" and model.lists("IREG", "B1-G1")


@pytest.mark.parametrize("encoding", ["utf-8", "cp1252"])
def test_names_keep_their_accents(read, encoding):
    content = raw(changed(PLAIN, "bus", "name='Cœur'")).decode().encode(encoding)
    assert read(content).row("bus", "B5")["label"] == "Cœur"


def test_transformers_may_join_any_number_of_buses(read):
    turbines = range(500_000, 500_040)
    farm = network(
        bus=[f"ibus={bus} baskv=20" for bus in turbines], transformer=[f"ibus=2 jbus={bus} x1_2=1" for bus in turbines]
    )
    model = read(raw(PLAIN | {kind: PLAIN[kind] + rows for kind, rows in farm.items()}))
    assert max(len(row["name"]) for row in model.rows("substation")) <= 200


@pytest.mark.parametrize("revision", [33, 34, 35])
def test_legal_forms_give_the_same_model(read, revision):
    case = changed(changed(PLAIN, "bus", "name='O'HARE'"), "acline", "ckt='1'")
    model = read(raw(case, revision))
    assert model.row("bus", "B5")["label"] == "O'HARE" and model.numbers("bus", "B5", "base_kv", "area") == [20, 1]
    for kind, form in (("bus", 'name="O\'HARE"'), ("acline", 'ckt="1"'), ("acline", "ckt="), ("acline", "jbus=-2")):
        assert read(raw(changed(case, kind, form), revision)) == model


def test_another_layout_is_refused_with_its_cause(read):
    assert read(b"0, 100.0\n\n\n1,'A',230,3,0,0,1,1,1.0,0.0,1\n" + b"0\n" * 16).refuses("revision 30")
    text = raw(changed(PLAIN, "transformer", "ckt='T'"))
    assert read(text.replace(b"\n0\n0\n3,4,5", b"\n0\n3,4,5")).refuses("section before it is missing")


@pytest.mark.parametrize("code", [3, 5])
def test_a_phase_shifters_band_is_one_of_power(read, code):
    model = read(raw(changed(PLAIN, "transformer", f"cod1={code} rma1=30 rmi1=-30 vma1=170 vmi1=50")))
    assert model.row("tap", "T-2-4-1 phase")["controls"] == "power"


def test_a_phase_shifter_holds_megawatts(read):
    controls = read(Ring().raw()).row("tap", "T-1-2-P phase")["controls"]
    assert controls == "power", f"it controls the {controls}"


def test_the_swing_bus_stays_the_reference_with_a_step_up_transformer(read):
    unit = b"1,'1',100,0,300,-300,1.02,0,100,0,1,0,0"
    assert read(ring_with(unit, unit + b".15")).row("bus", "B1")["reference"] == "1", "the reference has moved"


def test_names_of_revision_34_have_no_leading_blank(read):
    names = [row["name"] for row in read(raw_case.raw(34).replace("1,3,'B '", "1,3,' B'").encode()).rows("branch")]
    assert "L-1-3-B" in names, f"the names are {names}"


def test_a_tap_that_is_off_needs_no_range(read):
    model = read(ring_with(b"0,0,1.1,0.9,1.1,0.9,33", b"-1,0,0,0,1.1,0.9,33"))
    assert model.text, model.said


def table(fields, *rows):
    return {"fields": fields.split(), "data": list(rows)}


NETWORK = {
    "caseid": {"fields": ["ic", "sbase", "rev"], "data": [0, 100.0, 35]},
    "bus": table("ibus name baskv ide area", [1, "A", 230.0, 3, 1], [2, "B", 230.0, 1, 1]),
    "load": table("ibus loadid stat pl ql", [2, "1", 1, 150.0, 10.0]),
    "generator": table("ibus machid pg qt qb vs stat pt pb", [1, "1", 150.0, 300.0, -300.0, 1.02, 1, 600.0, 0.0]),
    "acline": table("ibus jbus ckt rpu xpu stat bp", [1, 2, "1", 0.0, 0.05, 1, 0]),
}
NOT_MODELLED = {
    "induction": {"indmach": table("ibus imid stat mbase ratekv pcode pset", [2, "1", 1, 100.0, 230.0, 2, 80.0])},
    "FACTS": {"facts": table("name ibus jbus mode pdes qdes vset shmx", ["F", 1, 2, 1, 80.0, 0.0, 1.0, 50.0])},
    "bypassed": {"acline": table("ibus jbus ckt rpu xpu stat bp", [1, 2, "1", 0.0, 0.05, 1, 1])},
}


@pytest.mark.parametrize("cause", NOT_MODELLED)
def test_equipment_that_is_not_modelled_is_refused(program, tmp_path, cause):
    (file := tmp_path / "case.rawx").write_text(json.dumps({"network": NETWORK | NOT_MODELLED[cause]}))
    result = program.run("import", file, tmp_path / "study")
    assert result.returncode != 0, "the file is imported without it"
    assert cause in result.stderr.replace(str(file), "")


def test_a_raw_tap_regulates_a_bus_on_its_own_side(program, tmp_path):
    def taps(cont):
        text = replaced(raw_case.raw(33), "1.05,0,0,500,0,0,0,0,", f"1.05,0,0,500,0,0,1,{cont},")
        return regulating_taps(imported_area(program, tmp_path, f"cont{cont}.raw", text.encode())[1])

    assert taps(4)
    assert taps(-3), "the tap does not regulate"
