"""The planted bugs keep up with the code. `make planted-bugs` builds and runs them."""

import pytest
from bugs import BUGS
from plant import ROOT


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_the_bug_still_applies(bug):
    sound = (ROOT / bug.file).read_text()
    assert bug.plant(sound) != sound


def test_each_of_the_four_checks_has_a_bug_to_catch():
    families = {check.family for bug in BUGS for check in bug.checks}
    assert families >= {"simulator", "model check", "history checker", "privacy audit"}
