"""A replica whose siblings have fallen silent gets one call after another with a named token."""

import time
from contextlib import closing

from deployment import Deployment
from open_bugs import promised
from raw_calls import begin, status_on
from tiny import Network

from harness.replica import wait_until

LATEST = "GET /v1/solutions/latest"


def test_a_named_token_is_turned_away_as_soon_as_one_from_keys(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        (replica, *siblings), token = federation.centers["area-1"], "a" * 32
        replica.succeed("PUT", "/v1/tokens/anna", token.encode())
        federation.must_publish(1)
        for sibling in siblings:
            sibling.pause()
            wait_until(sibling.is_paused, "it is paused")

        time.sleep(1.1)  # Its last comparison of lists is then too old.
        with closing(begin(replica, LATEST, token)):
            time.sleep(0.2)  # The next call then comes during this one's question.
            named = begin(replica, LATEST, token)
            assert status_on(begin(replica, LATEST, replica.token)) == 503
            turned_away_s = time.monotonic()
            assert status_on(named) == 503
        promised(time.monotonic() - turned_away_s < 1.4, "it waits for the first question, and then for its own")
