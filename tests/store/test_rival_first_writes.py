"""Calls without a rank that give different first values for one key, at the same time."""

from datetime import UTC, datetime, timedelta

from studying import HEADER
from test_files_on_one_disk import deploy

from harness.replica import at_once


def send_at_once(center, hours_ahead, loads_mw):
    time = f"{datetime.now(UTC) + timedelta(hours=hours_ahead):%Y-%m-%dT%H}:00:00Z"

    def send(place):
        rows = f"{HEADER}bus,1,pd,{loads_mw[place]}\nend,,,\n".encode()
        return center[place % len(center)].call("PUT", f"/v1/forecast?for={time}", rows).status

    return at_once(range(len(loads_mw)), send), send


def test_one_of_several_first_forecasts_is_confirmed_and_stays(program, tmp_path):
    with deploy(program, tmp_path).running() as federation:
        federation.must_publish(1)
        for hours_ahead in range(2, 22):
            statuses, send_again = send_at_once(federation.centers["area-1"], hours_ahead, range(1, 7))
            assert sorted(statuses) == [200, *[409] * 5]
            assert [send_again(place) for place in range(6)] == statuses


def test_tries_of_one_first_forecast_are_no_rivals(program, tmp_path):
    with deploy(program, tmp_path).running() as federation:
        federation.must_publish(1)
        for hours_ahead in range(2, 12):
            assert send_at_once(federation.centers["area-1"], hours_ahead, [5] * 6)[0] == [200] * 6
