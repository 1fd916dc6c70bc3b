"""Files that are legal, or that common tools write, are read. Any other is refused by name."""

import pytest
from cgmes_case import packed, valley
from importing import areas, flows_in, published
from raw_records import PLAIN, raw
from sample_networks import ucte


def test_identifiers_may_spell_the_same_number(program, tmp_path):
    case = valley().line("007", "Peak", "Glen", 60).line("7", "Peak", "Glen", 120).line("1e1", "Peak", "Glen", 240)
    (listed := tmp_path / "list.csv").write_text("id,kind,element\nBond,branch,007\nend,,\n")
    (file := tmp_path / "case.zip").write_bytes(packed(case.line("Last", "Peak", "Glen").files()))
    program.succeed("import", file, study := tmp_path / "study", "--outages", listed)
    with published(program, study, "--areas", 1) as federation:
        [outage] = areas(federation)[0]["contingencies"]
        flows = flows_in([federation.replicas[0].get(f"/v1/solutions/1/area?contingency={outage['key']}")])
    assert flows["007"][0] == 0 and flows["7"][0] == pytest.approx(2 * flows["1e1"][0], abs=0.01) != 0


def test_text_may_be_in_utf_16(read, tmp_path):
    (listed := tmp_path / "list.con").write_text("CONTINGENCY A\r\nOPEN BUS 3\r\nEND\r\nEND\r\n", "utf-16")
    assert read(raw(PLAIN), outages=str(listed)).outage_ids() == {"A"}
    for files in ({"case": raw(PLAIN).decode()}, {"case": ucte().decode()}, valley().files()):
        assert read({name: text.encode("utf-16") for name, text in files.items()}).text == read(files).text is not None


@pytest.mark.parametrize(("offset", "value", "cause"), [(8, 1, "password"), (10, 9, "compression method")])
def test_an_archive_that_cannot_be_unpacked_is_refused_by_name(read, offset, value, cause):
    """The offsets are those of a member's flags and of its method, in the archive's directory."""
    content = bytearray(packed({"case.raw": raw(PLAIN)}))
    content[content.rindex(b"PK\x01\x02") + offset] = value
    assert read(bytes(content)).refuses("case.raw", cause)
