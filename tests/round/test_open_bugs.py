"""Runs the disabled scenes of round_test."""

import subprocess

from built import TIELINE
from open_bugs import open_bug, promised


def simulate(suite, scene, complaint):
    """Any failure but that complaint is a failure of the scene, and not the bug."""
    options = ["--gtest_also_run_disabled_tests", f"--gtest_filter={suite}.DISABLED_{scene}"]
    command = [TIELINE.with_name("round_test"), *options]
    said = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    assert "1 test from 1 test suite ran" in said
    assert said.count(": Failure\n") == said.count(complaint), said
    promised(complaint not in said, said)


@open_bug("restarts-among-100-members-refuse-a-snapshot")
def test_restarts_cost_few_messages():
    simulate("OpenLoadBug", "RestartsCostFewMessages", "restarts flood the hubs")


@open_bug("rush-of-lagging-feeds-ends-late")
def test_a_rush_of_lagging_feeds_publishes_the_newest():
    simulate("OpenLoadBug", "ARushOfLaggingFeedsPublishesTheNewest", "the newest is refused")
