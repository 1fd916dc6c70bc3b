"""Files that are legal, or that common tools write, and so must not be refused."""

from math import sqrt

import pytest
from cgmes_case import of, packed, valley
from importing import areas, flows_in, published
from open_bugs import promised
from raw_records import LINK, PLAIN, changed, network, raw
from test_ucte_columns import ucte


def test_a_list_may_name_a_fixed_shunt_of_no_size(read, tmp_path):
    (listed := tmp_path / "list.con").write_text("CONTINGENCY BANK\nREMOVE SHUNT 1 FROM BUS 2\nEND\nEND\n")
    sized, empty = (
        read(raw(changed(PLAIN, "fixshunt", f"bl={mvar}")), own=True, outages=str(listed)) for mvar in (5, 0)
    )
    assert sized.outage_ids() == {"BANK"}, sized.said
    assert empty.text or empty.refuses("B2-SH1"), empty.said
    promised(empty.outage_ids() == {"BANK"}, empty.said)


def test_a_statement_that_fits_a_line_and_a_transformer_has_both_studied(read, tmp_path):
    (listed := tmp_path / "list.con").write_text("CONTINGENCY ONE\nOPEN BRANCH FROM BUS 1 TO BUS 2\nEND\nEND\n")
    model = read(raw(changed(PLAIN, "transformer", "ibus=1 jbus=2")), own=True, outages=str(listed))
    assert model.outages.splitlines()[1:-1] == ["ONE,branch,L-1-2-1", "ONE other branch,branch,T-1-2-1"]
    assert model.lists("both a line and a transformer", "ONE")


def test_identifiers_may_spell_the_same_number(program, tmp_path):
    case = valley().line("007", "Peak", "Glen", 60).line("7", "Peak", "Glen", 120).line("1e1", "Peak", "Glen", 240)
    (listed := tmp_path / "list.csv").write_text("id,kind,element\nBond,branch,007\nend,,\n")
    (file := tmp_path / "case.zip").write_bytes(packed(case.line("Last", "Peak", "Glen").files()))
    program.succeed("import", file, study := tmp_path / "study", "--outages", listed)
    with published(program, study, "--areas", 1) as federation:
        [outage] = areas(federation)[0]["contingencies"]
        flows = flows_in([federation.replicas[0].get(f"/v1/solutions/1/area?contingency={outage['key']}")])
    assert flows["007"][0] == 0 and flows["7"][0] == pytest.approx(2 * flows["1e1"][0], abs=0.01) != 0


def test_transformers_that_share_an_identifier_are_all_kept(read):
    model = read(raw(PLAIN | network(transformer=["ibus=2 jbus=4 x1_2=0.1", "ibus=2 jbus=4 x1_2=0.2"])))
    assert [model.numbers("branch", name, "x_pu") for name in ("T-2-4-1", "T-2-4-1#2")] == [[0.1], [0.2]]


def test_text_may_be_in_utf_16(read, tmp_path):
    (listed := tmp_path / "list.con").write_text("CONTINGENCY A\r\nOPEN BUS 3\r\nEND\r\nEND\r\n", "utf-16")
    assert read(raw(PLAIN), outages=str(listed)).outage_ids() == {"A"}
    for files in ({"case": raw(PLAIN).decode()}, {"case": ucte().decode()}, valley().files()):
        assert read({name: text.encode("utf-16") for name, text in files.items()}).text == read(files).text is not None


@pytest.mark.parametrize(("rating", "mva"), [("smax2=60", 60), ("imax2=300", sqrt(3) * 115 * 0.3)])
def test_a_converters_rating_bounds_its_reactive_power(read, rating, mva):
    model = read(raw(PLAIN | changed(LINK, "vscdc", rating)))
    [end] = (row for row in model.rows("dc_terminal") if model.name("bus", row["bus"]) == "B4")
    assert [-float(end["qmin_mvar"]), float(end["qmax_mvar"])] == pytest.approx([sqrt(mva**2 - 50**2)] * 2)


@pytest.mark.parametrize("rating", ["smax2=40", "smax2=60 pwf2=0.5", "smax2=60 mode2=2 acset2=0.8"])
def test_a_rating_that_would_cut_an_order_back_needs_the_option(read, rating):
    assert read(raw(PLAIN | changed(LINK, "vscdc", rating))).refuses("SMAX", "LINK", "--hold-controls")


def test_a_converters_negative_target_is_read_alike_after_any_export(read):
    def link(kv):
        state = of("VsConverter", qPccControl="@Kind.voltagePcc", targetUpcc=kv)
        return valley().dc_line("Peak", "Glen", 100).set("Receiver", state)

    assert read(link(410), link(-410).files("SSH")) == read(link(-410)) != read(link(410))
    assert read(link(-410)).lists("senseless setpoint", "Receiver")


def test_each_pole_of_a_bipole_is_a_dc_line(read):
    case = valley().dc_line("Peak", "Glen", 100)
    for name, place in (("Sender", "Peak"), ("Receiver", "Glen")):
        case.element("VsConverter", f"{name}2", [place], case.parts["EQ"][name], case.parts["SSH"][name])
        case.dc_element("VsConverter", f"{name}2", f"{name}-return", f"{name}-minus")
    case.dc_element("DCLineSegment", "Cable2", "Sender-minus", "Receiver-minus")
    for _ in ("by the earth", "by a conductor"):
        ends = sorted((row["name"], float(row["p_mw"])) for row in read(case).rows("dc_terminal"))
        assert ends == [("Cable", -100), ("Cable", 100), ("Cable2", -100), ("Cable2", 100)]
        case.dc_element("DCLineSegment", "Return", "Sender-return", "Receiver-return")


@pytest.mark.parametrize(("offset", "value", "cause"), [(8, 1, "password"), (10, 9, "compression method")])
def test_an_archive_that_cannot_be_unpacked_is_refused_by_name(read, offset, value, cause):
    """The offsets are those of a member's flags and of its method, in the archive's directory."""
    content = bytearray(packed({"case.raw": raw(PLAIN)}))
    content[content.rindex(b"PK\x01\x02") + offset] = value
    assert read(bytes(content)).refuses("case.raw", cause)
