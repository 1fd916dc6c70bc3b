"""The console shows the latest solution, whatever has become of the one before."""

import pytest
from console_page import comes_to_show
from deployment import Deployment
from open_bugs import promised
from tiny import Network

from harness.browser import chromium


@pytest.fixture
def federation(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        federation.must_publish(1)
        yield federation


def test_a_solution_that_a_restore_has_lost_does_not_hide_the_next(program, federation, tmp_path):
    replica, backup = federation.replicas[0], tmp_path / "backup"
    program.succeed("backup", "--config", replica.settings, backup)
    federation.must_publish(2)
    federation.wipe(replica)
    program.succeed("restore", "--config", replica.settings, backup)
    federation.restart([replica])
    federation.must_publish(3)
    with chromium() as browser:
        browser.get(f"{replica.url}/#token={replica.token}")
        promised(comes_to_show(browser, "#solution", lambda text: "Solution 3," in text), "it is not shown")
