"""Uncommon states at borders, in bays and in loops of switches give the results that the file means."""

import pytest
from cgmes_case import of, packed, valley
from importing import areas, flows_in, published
from raw_records import network
from studying import HEADER, done
from test_lost_in_import import FEEDERS, study_of
from test_side_effects_of_imports import STATION


@pytest.mark.parametrize("centers", [1, 2])
def test_a_dc_line_that_a_study_has_closed_is_lost_whole(program, tmp_path, centers):
    (listed := tmp_path / "list.csv").write_text("id,kind,element\nCable,dcline,Cable\nend,,\n")

    def mvar_after(is_open):
        case = valley().place("Far", beside="Peak", busbar=False).switch("Feeder", "Peak", "Far", is_open)
        content = packed(case.dc_line("Far", "Glen", 90).set("Receiver", of("VsConverter", targetQpcc=-60)).files())
        (export := tmp_path / f"export-{is_open}").write_bytes(content)
        program.succeed("import", export, folder := tmp_path / f"study-{is_open}", "--outages", listed)
        with published(program, folder, "--areas", centers) as federation:
            [replica] = (
                replica
                for replica, area in zip(federation.one_per_center(), areas(federation), strict=True)
                if "Dam" in (unit["name"] for unit in area["generators"])
            )
            study = done(replica, snapshot=1, changes=HEADER + "switch,Feeder,status,1\n")["study"]
            outages = replica.get(path := f"/v1/studies/{study}/area")["contingencies"]
            [key] = (each["key"] for each in outages if each["id"] == "Cable")
            states = "/v1/solutions/1/area", path, f"{path}?contingency={key}"
            return [flows_in([replica.get(state)])["Upper"][1] for state in states]

    (alone, *found), (_, running, lost) = mvar_after(True), mvar_after(False)
    assert found == pytest.approx([running, lost], abs=0.1)
    assert abs(alone - lost) > 20, "with its line off, the converter gives reactive power"


def test_an_unrated_switch_that_is_listed_keeps_its_whole_flow(program, tmp_path):
    switches = [
        f"inode={one} jnode={other} type=2 rate1={mva}" for one, other, mva in ((1, 2, 0), (1, 3, 65), (3, 2, 65))
    ]
    case = FEEDERS | STATION | network(subnode=[f"inode={node} ibus=2" for node in "123"], subswd=switches)
    (listed := tmp_path / "list.csv").write_text("id,kind,element\nOnly,switch,VL2-Sw-1-2-1\nend,,\n")
    with published(program, study_of(program, tmp_path, case, "--outages", listed)) as federation:
        [area] = areas(federation)
    mw = [each["p_from_mw"] for each in area["branches"] if "Sw" in each["name"]]
    assert mw == pytest.approx([0, 0], abs=0.01)
