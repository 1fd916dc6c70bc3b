"""The commands with which operators found a federation."""

import json
import re

import pytest
from deployment import Deployment, with_rows
from lone_center import alone
from namespaces import in_namespaces
from tiny import DcLine, Network

import tieline
from harness.federation import split

# `federate` finds a DC line whose ends do not match, before every snapshot is refused for it.

LINE, STATUS, FROM_END = 0, 4, 6


def federate(program, folder, changes, edit_card=lambda text: text):
    """`changes` are to the second center's terminal, by column."""
    made = split(program, Network(dc_lines=[DcLine(1, 2, 20)]).write(folder / "study"), folder / "split")

    def change(terminals):
        terminals[0][:] = [changes.get(column, cell) for column, cell in enumerate(terminals[0])]

    for number in 1, 2:
        model = made.folder / f"centers/area-{number}/model.m"
        if number == 2:
            model.write_text(with_rows(model.read_text(), "dc_terminal", change))
        names = "--name", f"area-{number}", "--id", number, "--replica", f"127.0.0.1:{7000 + 2 * number}"
        program.succeed("init", folder / "own", *names, "--model", model)
    cards = sorted(folder.glob("own/centers/*/card.toml"))
    cards[1].write_text(edit_card(cards[1].read_text()))
    return program.run("federate", *cards)


@pytest.mark.parametrize(
    ("changes", "fault"),
    [
        ({}, ""),
        ({STATUS: "0"}, ""),
        ({LINE: "9"}, "DC line 9: area-2 declares it, and area-1 does not"),
        ({FROM_END: "1"}, "DC line 1: area-1 and area-2 both claim the from end"),
    ],
)
def test_the_ends_of_a_dc_line_are_compared(program, tmp_path, changes, fault):
    result = federate(program, tmp_path, changes)
    assert (result.returncode, fault in result.stderr) == (2 if fault else 0, True), result.stderr


def test_a_card_of_an_earlier_version_is_not_taken_to_lack_them(program, tmp_path):
    def as_of_0_4_0(text):
        return re.sub(r"lists_dc_lines.*\n", "", text).partition("[[dc_lines]]")[0]

    assert federate(program, tmp_path, {}, as_of_0_4_0).returncode == 0


@in_namespaces
def test_a_replica_that_listens_at_all_addresses_is_called_by_its_host(program, tmp_path):
    federation = alone(program, tmp_path)
    replica = federation.replicas[0]
    port = replica.url.rpartition(":")[2]
    replica.set("http", f"0.0.0.0:{port}")
    try:
        program.succeed("up", federation.folder, "--timeout", 10)
        assert json.loads((federation.folder / "nodes.json").read_text())[0]["url"] == f"https://127.0.0.1:{port}"
        assert "area-1/0, healthy" in program.succeed("status", replica.folder)
        with tieline.Client.from_folder(replica.folder, patience_s=5) as client:
            assert client.status()["healthy"]
    finally:
        program.run("down", federation.folder)


def test_pack_takes_an_outage_list_whose_name_has_another_letter_case(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    center = federation.center_folder("area-1")
    listed = (center / "contingencies.csv").rename(center / "Contingencies.CSV")
    assert (federation.pack("area-1", 0, tmp_path / "machine").folder / listed.name).read_text() == listed.read_text()
