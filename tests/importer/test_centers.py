"""Centers that are founded each on its own file, and fed by running importers."""

import re
import zipfile

import pytest
import raw_case
from founding import founded, own_flows, submitted
from importing import Watcher, assert_flows, write_networks
from sample_networks import country_file


@pytest.fixture(scope="module")
def networks(program, tmp_path_factory):
    return write_networks(program, tmp_path_factory.mktemp("networks"))


def test_microgrid_runs_on_two_operators_own_files(program, networks, tmp_path):
    """Cycle 2 moves phase shifters, cycle 3 splits a busbar in the Netherlands, and cycle 4 has a new Belgian line."""
    files = {name: networks / f"{name}1.xiidm" for name in ("be", "nl")}
    versions = {name: [] for name in files}
    with founded(program, tmp_path, files) as centers:
        for cycle in (1, 2, 3, 4):
            snapshots = set()
            for name, (_, watcher) in centers.items():
                snapshot, version = submitted(
                    watcher.take(f"cycle-{cycle}.xiidm", (networks / f"{name}{cycle}.xiidm").read_bytes())
                )
                snapshots.add(snapshot)
                versions[name].append(version)
            [snapshot] = snapshots
            assert_flows(own_flows(centers, snapshot), networks / f"cycle{cycle}.flows")
        assert len(centers["be"][0].get("/v1/solutions/latest")["solution"]["ties"]) == 5
    assert len(set(versions["nl"])) == 1
    assert len(set(versions["be"][:3])) == 1 and versions["be"][3] != versions["be"][0]
    assert any(
        "registered model" in line and "branch" in line.partition("changes in")[2] for line in centers["be"][1].said
    )
    for name, secret in (("be", b"NL-Load_3"), ("nl", b"BE-Load_1")):
        seen = [*(tmp_path / name).rglob("*"), *tmp_path.glob("*.toml")]
        assert [file for file in seen if file.is_file() and secret in file.read_bytes()] == []


def test_dc_converters_keep_their_losses_in_later_exports(program, networks, tmp_path):
    """The SV states them. A steady state alone has them as the difference of both ends' powers."""
    whole = networks / "cgmes3.zip"
    exports = {"1.zip": whole.read_bytes(), "2.xml": zipfile.Path(whole, "file_SSH.xml").read_bytes()}
    with founded(program, tmp_path, {"solo": whole}) as centers:
        [(_, watcher)] = centers.values()
        for name, content in exports.items():
            snapshot, _ = submitted(watcher.take(name, content))
            assert_flows(own_flows(centers, snapshot), networks / "cgmes3.zip.flows")


def test_an_export_that_cannot_update_the_network_is_loaded_anew(program, networks, tmp_path):
    """PowSyBl's update fails if a transformer's second tap changer begins to regulate."""
    whole = networks / "cgmes3.zip"
    control = rb'(?s)("#_TWT_PTC_1_RC">.*?RegulatingControl.enabled>)false'
    hypothesis, count = re.subn(control, rb"\1true", zipfile.Path(whole, "file_SSH.xml").read_bytes())
    assert count == 1
    with founded(program, tmp_path, {"solo": whole}) as centers:
        submitted(centers["solo"][1].take("1.xml", hypothesis))
        assert_flows(own_flows(centers, 1), networks / "cgmes3.zip.flows")


def test_steady_states_update_the_loaded_network_and_bad_ones_change_nothing(program, networks, tmp_path):
    first, second = ((networks / f"feed{cycle}.xml").read_bytes() for cycle in (1, 2))
    whole = (networks / "feed0.zip").read_bytes()
    bad = {
        "cut.xml": (second[: len(second) // 2], "cut off"),
        "cut.zip": (whole[: len(whole) // 2], "cut off"),
        "empty.xml": (b"", "empty"),
        "notes.txt": (b"Call me", "is not PSS/E RAW"),
        "damaged.xml": (second.replace(b"</cim:EnergyConsumer.q>", b""), "line"),
        "no-load.xml": (re.sub(rb"<cim:EnergyConsumer .*</cim:EnergyConsumer>", b"", second, flags=re.S), "LOAD"),
        "no-q.xml": (re.sub(rb"<cim:EnergyConsumer.q>.*", b"", second), "EnergyConsumer.q (1): LOAD"),
        "tap.xml": (re.sub(rb"(<cim:TapChanger.step>)[^<]*", rb"\g<1>99", second), "out of its range"),
        "no-tap.xml": (re.sub(rb"<cim:TapChanger.step>.*", b"", second), "no longer stated"),
        "new-load.xml": (second.replace(b'"#_LOAD"', b'"#_OTHER"'), "OTHER"),
        "cut.xiidm": ((networks / "bays.xiidm").read_bytes()[:-40], ""),
        "cut.json": ((networks / "multivoltage.json").read_bytes()[:-40], "pandapower cannot read it"),
        "cut.raw": (raw_case.raw(35).encode()[:900], "cut off"),
        "3.zip": ((networks / "cgmes3.zip").read_bytes(), "lacks 4 of the model's 4 branches"),
        "timeless.raw": (raw_case.raw(35).encode(), "name it by its snapshot"),
    }
    with founded(program, tmp_path, {"solo": networks / "feed0.zip"}) as centers:
        [(replica, watcher)] = centers.values()
        _, version = submitted(watcher.take("1.xml", first))
        assert_flows(own_flows(centers, 1), networks / "feed1.flows")
        for name, (content, cause) in bad.items():
            said = watcher.take(name, content)
            assert "refused" in said and name in said and cause in said
        # A writer that stalls halfway, and then goes on.
        with (watcher.exports / "2.xml").open("wb", buffering=0) as export:
            export.write(second[:1000])
            assert "2.xml" in watcher.wait_for("refused")
            export.write(second[1000:])
        assert submitted(watcher.wait_for("submitted")) == (2, version)
        assert_flows(own_flows(centers, 2), networks / "feed2.flows")
        assert replica.get("/v1/solutions/latest")["solution"]["snapshot"] == 2


def test_a_list_that_people_keep_is_never_lost(program, networks, tmp_path):
    network, kept = networks / "bays.xiidm", "id,kind,element\nMine,branch,A\nend,,\n"
    center, other = tmp_path / "solo/FED/centers/solo", tmp_path / "other.csv"
    other.write_text(kept.replace("Mine", "Other"))
    with founded(program, tmp_path, {"solo": network}):
        (center / "contingencies.csv").write_text(kept)
        with Watcher(program, network, center, tmp_path / "first") as watcher:
            assert "--outages" in watcher.wait_for("tieline:", "Watching")
        with Watcher(program, network, center, tmp_path / "second", "--outages", other) as watcher:
            watcher.wait_for("Watching")
    assert (center / "contingencies.csv").read_text() == other.read_text()
    assert [file.read_text() for file in center.glob("replaced-*/*")] == [kept]


def test_a_kept_list_takes_the_same_elements_after_the_equipment_changes(program, tmp_path):
    (file := tmp_path / "case.raw").write_text(raw_case.raw(33))
    center, kept, numbered = tmp_path / "solo/FED/centers/solo", tmp_path / "kept.csv", tmp_path / "numbered.csv"
    numbered.write_text("Kind;ID;Element\nbranch;Transformer;4\n;end;\n")
    with founded(program, tmp_path, {"solo": file}) as centers:
        header, *rows, end = (center / "contingencies.csv").read_text().splitlines(keepends=True)
        kept.write_text("".join([header, *(row for row in rows if row.startswith("T-3-4-1")), end]))
        with Watcher(program, file, center, tmp_path / "first", "--outages", numbered) as watcher:
            assert "(1): Transformer" in watcher.wait_for("tieline:", "Watching")
        with Watcher(program, file, center, tmp_path / "second", "--outages", kept) as watcher:
            submitted(
                watcher.take("1.raw", raw_case.raw(33).replace("\n1,3,'B '", "\n1,3,'N',0,0.3\n1,3,'B '").encode())
            )
        assert "L-1-3-N" in own_flows(centers, 1)
        [loss] = centers["solo"][0].get("/v1/solutions/1/area")["losses"]
    assert loss["lost_load_mw"] == pytest.approx(30)


def test_each_center_takes_its_own_area_from_a_raw_file(program, tmp_path):
    """With bus 3 in the west, the tie is the transformer."""
    (file := tmp_path / "case.raw").write_text(raw_case.raw(35).replace("230,1,2,", "230,1,1,"))
    expected = raw_case.flows(program, tmp_path / "whole")
    with founded(program, tmp_path, {"west": file, "east": file}, by_area=True) as centers:
        for _, watcher in centers.values():
            submitted(watcher.take("1.raw", file.read_bytes()))
        flows = own_flows(dict(reversed(centers.items())), 1)
        assert [bus["name"] for bus in centers["east"][0].get("/v1/solutions/1/area")["buses"]] == ["B4"]
    assert flows == expected


def test_ucte_files_meet_at_their_x_node(program, tmp_path):
    files = {"be": tmp_path / "be.uct", "fr": tmp_path / "fr.uct"}
    files["be"].write_text(country_file("BE", 100, 100))
    files["fr"].write_text(country_file("FR", 100, 100))
    with founded(program, tmp_path, files) as centers:
        be, fr = centers["be"][1], centers["fr"][1]
        assert "cut off" in be.take("7.uct", country_file("BE", 100, 160).partition("##T")[0].encode())
        good, line = country_file("BE", 100, 160), "BBBBBB11 XBORDE11 1"
        for old, new, cause in (
            ("##T", f"{line} 0 0.0000 9.0000 0.000000   1000\n##T", f"used twice (1): {line}"),
            ("0.000000   1000", "0.000000    1000", f"not in their columns (1): {line}"),
            ("  100.0", " " * 7, "without an active load (1): BBBBBB21"),
            ("400.00", " " * 6, "without a voltage (1): BBBBBB11"),
            ("BBBBBB21 1 0", "BBBBBB22 1 0", "lacks (1): BBBBBB11 BBBBBB22 1"),
            ("2000\n", "2000\n##R\nBBBBBB11 BBBBBB21 2\n", "lacks (1): BBBBBB11 BBBBBB21 2"),
            ("2000\n", "2000\n##TT\nBBBBBB11 BBBBBB21 1\n", "##TT"),
        ):
            assert cause in be.take(f"{100 + len(be.said)}.uct", good.replace(old, new).encode())
        submitted(be.take("7.uct", country_file("BE", 100, 160).encode()))
        submitted(fr.take("7.uct", country_file("FR", 160, 100).encode()))
        flows = own_flows(centers, 7)
    assert flows["BBBBBB11 XBORDE11 1"][0] == pytest.approx(60, abs=0.01)
    assert flows["FFFFFF11 XBORDE11 1"][0] == pytest.approx(-60, abs=0.01)
