"""A whole network's file becomes a study, whose cluster finds the flows that the file's own tool finds."""

import csv
import gzip
import io
import re
import shutil
import zipfile

import pytest
import raw_case
from importing import areas, assert_flows, flows_in, published, write_networks

from harness.federation import Program


@pytest.fixture(scope="module")
def networks(program, tmp_path_factory):
    return write_networks(program, tmp_path_factory.mktemp("networks"))


def outages(study):
    """By id, the kinds and elements."""
    found = {}
    for name, kind, element in list(csv.reader((study / "contingencies.csv").read_text().splitlines()))[1:-1]:
        found.setdefault(name, []).append((kind, int(element)))
    return found


def refusal(program, network, folder, *options):
    result = program.run("import", network, folder / "study", *options)
    assert result.returncode == 2, result.stderr
    assert [entry.name for entry in folder.iterdir() if entry.is_dir()] == []
    return result.stderr


@pytest.mark.parametrize(
    "name",
    [
        "open-ends.xiidm",
        "ieee118.raw",
        "cgmes2.zip",
        "multivoltage.json",
        "cgmes3.zip",
        "nodes.xiidm",
        "belgium.xiidm",
        "merged.xiidm",
    ],
)
def test_the_flows_are_those_of_the_files_own_tool(program, networks, tmp_path, name):
    program.succeed("import", networks / name, tmp_path / "study")
    slack = ["--slack", "reference"] if name.endswith(".json") else []
    with published(program, tmp_path / "study", *slack) as federation:
        assert_flows(flows_in(areas(federation)), networks / f"{name}.flows")


@pytest.fixture(scope="module")
def raw_flows(program, tmp_path_factory):
    return raw_case.flows(program, tmp_path_factory.mktemp("matpower") / "study")


@pytest.mark.parametrize("revision", [32, 33, 34, 35, 36])
def test_each_revision_of_raw_means_what_psse_means(program, raw_flows, tmp_path, revision):
    (tmp_path / "case.raw").write_text(raw_case.raw(revision), "utf-8-sig", newline="")
    program.succeed("import", tmp_path / "case.raw", tmp_path / "study")
    assert sorted(outages(tmp_path / "study")) == ["B1-G1", *raw_case.NAMES]
    with published(program, tmp_path / "study") as federation:
        west, east = areas(federation)
    assert flows_in([west, east]) == raw_flows
    low = [each["name"] for each in east["violations"] if each["contingency"] is None]
    assert low == (["B4"] if revision > 32 else [])


def test_records_that_powsybl_misreads_mean_what_psse_means(program, tmp_path):
    """Each replacement adds to the network, and another takes the same away in plain terms."""
    sections = raw_case.raw(33).split("0 / END OF DATA\r\n")
    sections[0] = sections[0].replace("115,1,2", "115,2,2")
    sections[1] += "4,'2',1,2,1,-30,0,0,0,0,0\n3,'2',1,2,1,30,12,0,0,0,12\n3,'3',1,2,1,0,-12,0,0,0,0\n"
    sections[2] += "3,'2',1,0,-15\n3,'3',1,0,0\n"
    # 7.5 MVAr by a power factor of 0.8, and -7.5 by limits without a range.
    sections[3] += "4,'W',10,0,99,-99,1,0,100,0,1,0,0,1,1,100,10,10,1,1,0,1,0,1,0,1,3,0.8\n"
    sections[3] += "4,'X',-10,0,-7.5,-7.5,1,0,100,0,1,0,0,1,1,100,-10,-10\n"
    sections[4] = sections[4].replace("1,2,'1 ',0.01", "1,-2,'1 ',1.0D-2")
    sections[4] = re.sub(r"1,3,'B ',0.01,0.2,0.02(.*\n)", 2 * r"1,3,'B ',0.02,0.4,0.01\g<1>", sections[4])
    sections[8] += "'LINK',1,0\n3,1,2,200,1,0,0,0,100,0,1,99,-99,0,100\n4,2,2,-30,1,0,0,0,100,0,1,99,-99,0,100\n"
    sections[16] = sections[16].replace("' ',10,", "' ',13,")
    (tmp_path / "case.raw").write_text("0\n".join(sections))
    program.succeed("import", tmp_path / "case.raw", tmp_path / "study")
    with published(program, tmp_path / "study") as federation:
        flows = flows_in(areas(federation))
    flows["L-1-3-B"] = [one + other for one, other in zip(flows["L-1-3-B"], flows.pop("L-1-3-B#2"), strict=True)]
    assert flows == raw_case.flows(program, tmp_path / "matpower")


@pytest.mark.parametrize(
    ("old", "new", "name"),
    [("\n4,'1 ',1,2", "\n2,'1 ',1,2", "B2-L1"), ("\n1,3,'B '", "\n1,9,'B '", "L-1-9-B")],
    ids=["repeated", "at no bus"],
)
def test_a_record_that_powsybl_would_pass_over_is_refused(program, tmp_path, old, new, name):
    (tmp_path / "case.raw").write_text(raw_case.raw(33).replace(old, new))
    assert name in refusal(program, tmp_path / "case.raw", tmp_path)


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("\r\n1.0,0\r\n", "\r\n", "transformer 3-4-0-1 lacks"),
        ("3,4,0,'1 ',1,1,1,0,0,2,'T',1,1,1.0", "3,4", "transformer 3-4 lacks"),
        ("1,0.9,0.5,0,1.0,1.0,0,1.1,1.5,0,0,0,0", "1", "without a table (1): T-3-4-1"),
        (", 35,", ", inf,", "infinity"),
    ],
    ids=["three lines", "no circuit", "no points", "no revision"],
)
def test_a_damaged_record_is_refused_with_its_cause(program, tmp_path, old, new, cause):
    (tmp_path / "case.raw").write_text(raw_case.raw(35).replace(old, new))
    assert cause in refusal(program, tmp_path / "case.raw", tmp_path)


def test_a_pandapower_table_that_lacks_a_column_is_refused(program, networks, tmp_path):
    (tmp_path / "net.json").write_text((networks / "multivoltage.json").read_text().replace("max_i_ka", "most_ka"))
    assert "max_i_ka" in refusal(program, tmp_path / "net.json", tmp_path)


@pytest.mark.parametrize(("options", "mva"), [([], 50), (["--outage-rating", 2], 60)])
def test_a_later_rating_may_hold_after_an_outage(program, tmp_path, options, mva):
    (tmp_path / "case.raw").write_text(raw_case.raw(33))
    said = program.succeed("import", tmp_path / "case.raw", tmp_path / "study", *options)
    assert ("L-1-2-1, L-1-3-B" in said) == (not options)
    with published(program, tmp_path / "study") as federation:
        west, _ = areas(federation)
    limits = [each["limit"] for each in west["violations"] if each["name"] == "L-1-2-1" and each["contingency"]]
    assert limits and limits == pytest.approx([1000 * mva / 230 / 3**0.5] * len(limits))


CON = """/ Towers
CONTINGENCY 'Both, at once'
 OPEN BRANCH FROM BUS 2 TO BUS 1 CKT 1
 disconnect line from bus 1 to bus 3 circuit B
END
CONTINGENCY UNIT
 REMOVE MACHINE 1 FROM BUS 1
END
CONTINGENCY T
 TRIP BRANCH FROM BUS 4 TO BUS 3
END
END
"""


def test_a_con_file_becomes_the_list(program, tmp_path):
    (tmp_path / "case.raw").write_text(raw_case.raw(33))
    (tmp_path / "list.con").write_text(CON)
    program.succeed("import", tmp_path / "case.raw", tmp_path / "study", "--outages", tmp_path / "list.con")
    both = [("branch", 1), ("branch", 2)]
    assert outages(tmp_path / "study") == {"Both, at once": both, "UNIT": [("generator", 1)], "T": [("branch", 4)]}


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (CON.removesuffix("END\n"), "cut off"),
        ("SKIP\n1 TO 2 CKT 1\nEND\n" + CON.removesuffix("END\n"), "cut off"),
        (CON.replace("circuit B", "circuit C"), "Both, at once (L-1-3-C)"),
        (CON.replace("REMOVE MACHINE 1 FROM BUS 1", "SET BUS 3 SHUNT TO 10 MVAR"), "UNIT (SET BUS 3 SHUNT TO 10 MVAR)"),
        (CON.replace("REMOVE MACHINE 1 FROM BUS 1", "SET BUS 3 LOAD TO 10 MW"), "UNIT (B3-L)"),
    ],
    ids=["cut", "cut after a skip", "unknown", "unmodelled", "no load"],
)
def test_a_con_file_is_taken_whole_or_not_at_all(program, tmp_path, text, cause):
    (tmp_path / "case.raw").write_text(raw_case.raw(33))
    (tmp_path / "list.con").write_text(text)
    said = refusal(program, tmp_path / "case.raw", tmp_path, "--outages", tmp_path / "list.con")
    assert "list.con" in said and cause in said


def losses(area):
    names = {each["key"]: each["id"] for each in area["contingencies"]}
    return {names[each["contingency"]]: each["lost_load_mw"] for each in area["losses"] if each["lost_load_mw"]}


def test_a_con_file_may_close_a_branch_and_shed_or_move_load(program, tmp_path):
    statements = {
        "CLOSE": "OPEN BRANCH FROM BUS 1 TO BUS 2\nClose line from bus 3 to bus 1 ckt 'B '",
        "LOAD": "REMOVE LOAD FROM BUS 4",
        "SHED": "DECREASE BUS 4 LOAD BY 10 PERCENT",
        "SET": "SET BUS 4 LOAD TO 15 MW",
        "MOVE": "MOVE 15 MW LOAD FROM BUS 4 TO BUS 2",
        "SHUNTS": "REMOVE SHUNT 1 FROM BUS 3\nREMOVE SWSHUNT FROM BUS 3",
        "UNIT": "CHANGE BUS 1 GENERATION BY -20 MW",
    }
    (tmp_path / "case.raw").write_text(raw_case.raw(33))
    (tmp_path / "list.con").write_text(
        "".join(f"CONTINGENCY {name}\n{text}\nEND\n" for name, text in statements.items()) + "END\n"
    )
    program.succeed("import", tmp_path / "case.raw", tmp_path / "study", "--outages", tmp_path / "list.con")
    (tmp_path / "study/snapshots/1.csv").write_text("table,element,field,value\nbranch,L-1-3-B,status,0\n")
    with published(program, tmp_path / "study", "--areas", 1) as federation:
        [base], replica = areas(federation), federation.replicas[0]
        after = {
            each["id"]: replica.get(f"/v1/solutions/1/area?contingency={each['key']}") for each in base["contingencies"]
        }
    assert losses(base) == pytest.approx({"LOAD": 30, "SHED": 3, "SET": 15})
    assert flows_in([after["CLOSE"]])["L-1-3-B"][0] > 70
    for name in ("SET", "MOVE"):
        [feeder] = [each for each in after[name]["branches"] if each["name"] == "T-3-4-1"]
        assert (feeder["p_to_mw"], feeder["q_to_mvar"]) == pytest.approx((-15, -4), abs=0.01)
    assert after["MOVE"]["slack_mw"] - after["SET"]["slack_mw"] == pytest.approx(15, abs=0.5)
    assert after["UNIT"]["slack_mw"] - base["slack_mw"] == pytest.approx(20, abs=0.01)
    assert after["SHUNTS"]["generators"][0]["q_mvar"] - base["generators"][0]["q_mvar"] == pytest.approx(16, abs=1)


def test_faults_on_busbars_breakers_and_loads_are_traced_too(program, networks, tmp_path):
    program.succeed("import", networks / "bays.xiidm", tmp_path / "study", "--faults", "busbar,switch,load,shunt")
    with published(program, tmp_path / "study") as federation:
        lost = losses(*areas(federation))
    expected = {"Town": 30, "Mill": 20, "Town breaker": 30, "B to breakers": 20, "Bar 2 to breakers": 30}
    expected |= {"Coupler to breakers": 50, "A far to breakers": 30, "Town breaker to breakers": 30}
    assert {name: lost.get(name) for name in expected} == pytest.approx(expected)
    assert "Coupler" in outages(tmp_path / "study").keys() - lost.keys()


def test_overload_management_fires_in_the_settled_stage(program, networks, tmp_path):
    program.succeed("import", networks / "bays.xiidm", tmp_path / "study")
    with published(program, tmp_path / "study", "--settle") as federation:
        settled = federation.replicas[0].get("/v1/solutions/1/area?stage=settled")
    assert [each["name"] for each in settled["moves"]] == ["Relief 1"]
    assert losses(settled)["B"] == pytest.approx(20) and not settled["violations"]


def test_an_outage_is_also_listed_as_protection_clears_it(program, networks, tmp_path):
    program.succeed("import", networks / "bays.xiidm", tmp_path / "study")
    assert sorted(outages(tmp_path / "study")) == ["A", "B", "B to breakers", "Unit"]
    with published(program, tmp_path / "study") as federation:
        [area] = areas(federation)
    names = {each["key"]: each["id"] for each in area["contingencies"]}
    lost = {names[each["contingency"]]: each["lost_load_mw"] for each in area["losses"]}
    assert lost["B to breakers"] == pytest.approx(20) and not lost.get("B")
    # Alone, line A carries 265 A. With the mill gone it carries 160 A.
    overloads = [(names[each["contingency"]], each["name"], each["limit"]) for each in area["violations"]]
    assert overloads == [("B", "A", 250)]


def test_controls_that_the_solver_lacks_are_refused_or_listed(program, networks, tmp_path):
    said = refusal(program, networks / "droop.xiidm", tmp_path)
    assert "HVDC1" in said and "--hold-controls" in said
    said = program.succeed("import", networks / "droop.xiidm", tmp_path / "study", "--hold-controls")
    assert "HVDC1" in said


def test_equipment_that_tieline_lacks_is_refused_by_name(program, tmp_path):
    (tmp_path / "case.raw").write_text(raw_case.raw(33, facts="'UPFC 7',2,3,1,10,0,1.0"))
    assert "UPFC 7" in refusal(program, tmp_path / "case.raw", tmp_path)


def test_the_packing_of_cgmes_files_makes_no_difference(program, networks, tmp_path):
    (tmp_path / "loose").mkdir()
    with zipfile.ZipFile(networks / "cgmes2.zip") as archive:
        first, *others = archive.namelist()
        (tmp_path / "loose/a.xml.gz").write_bytes(gzip.compress(archive.read(first)))
        for name in others:
            with zipfile.ZipFile(buffer := io.BytesIO(), "w") as single:
                single.writestr(name, archive.read(name))
            (tmp_path / f"loose/{name}.zip").write_bytes(buffer.getvalue())
    program.succeed("import", networks / "cgmes2.zip", tmp_path / "one")
    program.succeed("import", tmp_path / "loose", tmp_path / "other")
    assert (tmp_path / "one/case.csv").read_text() == (tmp_path / "other/case.csv").read_text()


def test_binary_iidm_is_known_by_its_content(read, networks):
    binary, xml = (read((networks / name).read_bytes()) for name in ("nodes.biidm", "nodes.xiidm"))
    assert binary.rows("branch") == xml.rows("branch")


def edited_cgmes(source, target, pattern, replacement):
    with zipfile.ZipFile(source) as archive, zipfile.ZipFile(target, "w") as edited:
        for name in archive.namelist():
            edited.writestr(name, re.sub(pattern, replacement, archive.read(name), flags=re.S))
    return target


def test_a_flag_of_1_is_true(program, networks, tmp_path):
    program.succeed("import", networks / "cgmes3.zip", tmp_path / "words")
    digits = edited_cgmes(networks / "cgmes3.zip", tmp_path / "digits.zip", rb"Switch.open>true", b"Switch.open>1")
    program.succeed("import", digits, tmp_path / "digits")
    assert (tmp_path / "digits/case.csv").read_text() == (tmp_path / "words/case.csv").read_text()


def test_equipment_that_powsybl_would_pass_over_is_refused(program, networks, tmp_path):
    terminal = rb'<cim:Terminal rdf:ID="[^"]*NHV1_NHV2_1[^"]*2">.*?</cim:Terminal>'
    broken = edited_cgmes(networks / "cgmes2.zip", tmp_path / "broken.zip", terminal, b"")
    assert "NHV1_NHV2_1" in refusal(program, broken, tmp_path)


def test_buses_that_the_stored_voltages_do_not_balance_are_listed(program, networks, tmp_path):
    assert "balance" not in program.succeed("import", networks / "open-ends.xiidm", tmp_path / "solved")
    text = (networks / "open-ends.xiidm").read_text()
    (tmp_path / "more.xiidm").write_text(re.sub(r'(id="B23-L"[^>]* p0=")[^"]*', r"\g<1>46.3", text))
    assert "(1): B23 by 40 MVA" in program.succeed("import", tmp_path / "more.xiidm", tmp_path / "more")


def test_a_study_is_never_replaced(program, networks, tmp_path):
    (tmp_path / "case.m").write_text("mine")
    result = program.run("import", networks / "cgmes2.zip", tmp_path)
    assert result.returncode == 2 and "is not replaced" in result.stderr
    assert [entry.name for entry in tmp_path.iterdir()] == ["case.m"]


def test_without_the_importer_the_command_says_how_to_get_it(program, tmp_path):
    (tmp_path / "bin").mkdir()
    result = Program(shutil.copy(program.path, tmp_path / "bin")).run("import", "case.raw", tmp_path / "study")
    assert result.returncode == 1 and "make importer" in result.stderr
