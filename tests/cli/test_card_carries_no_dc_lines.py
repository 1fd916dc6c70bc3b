"""`federate` finds a DC line whose ends do not match, before every snapshot is refused for it."""

import re

import pytest
from deployment import with_rows
from tiny import DcLine, Network

from harness.federation import split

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
