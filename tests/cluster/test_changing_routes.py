"""A round trip that changes under open connections."""

import os
import re
import time
from pathlib import Path

import isolated
import pytest
from delay import Delay

from history.crowd import await_health
from history.machines import Machine


def logged(event: str) -> list[str]:
    logs = Path("federation").glob("centers/*/replica-0.log")
    return [rest for log in logs for rest in re.findall(f"event={event} (.*)", log.read_text())]


def await_logged(event: str, count: int) -> None:
    give_up_s = time.monotonic() + 30
    while len(logged(event)) < count:
        assert time.monotonic() < give_up_s, f"{event}: only {logged(event)}"
        time.sleep(0.1)


def lengthen_and_shorten(everyone: list[Machine]) -> None:
    assert not await_health([machine.node for machine in everyone])
    ends = len(everyone) * (len(everyone) - 1)
    # Health needs only a quorum, and a connection that opens late would be far from its start.
    await_logged("connected", ends)
    delay = Delay()
    for round_trip_s, event in ((0.04, "route_is_far"), (0, "route_is_near")):
        known = len(logged(event))
        delay.round_trip_s = round_trip_s
        await_logged(event, known + ends)
    assert not logged("disconnected")


def test_replicas_notice_that_their_peers_are_far_and_then_near_again(program, study, tmp_path):
    if not os.access("/dev/net/tun", os.W_OK):
        pytest.skip("it needs /dev/net/tun")
    isolated.play(lengthen_and_shorten, program.path, study, tmp_path, replicas=1)
