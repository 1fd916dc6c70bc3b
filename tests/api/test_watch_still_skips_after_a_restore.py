"""H7, Y4. A follower that has had no event yet passes over no outcome in silence either."""

from itertools import islice

import pytest
from open_bugs import promised
from test_watch_skips_outcomes_after_a_restore import LATER, federation, go_back_and_go_on  # noqa: F401

import tieline

ALSO_LOST = range(5, 35)
"""Far more than the records of a start, so that the first outcome of the new history lies before the follower."""


def test_a_quiet_follower_is_told_when_every_center_has_gone_back(federation):  # noqa: F811
    for snapshot in ALSO_LOST:
        federation.must_publish(snapshot)
    with tieline.Client.from_folder(federation.center_folder("area-1")) as client:
        events = client.events()
        old_end = max(replica.position() for replica in federation.replicas)
        go_back_and_go_on(federation, federation.replicas)
        # Until it has grown past the follower, the replicas refuse the stream.
        snapshot = LATER[-1]
        while federation.replicas[0].position() <= old_end:
            federation.must_publish(snapshot := snapshot + 1)
        try:
            first = next(events).snapshot
        except tieline.Refused as refusal:
            promised("another history" in str(refusal), refusal)
        else:
            promised(first == LATER[0], f"it went on in another history, with snapshot {first}")


def test_so_is_one_that_comes_back_with_an_id_that_it_has_kept(federation):  # noqa: F811
    with tieline.Client.from_folder(federation.center_folder("area-1")) as client:
        backed_up, lost = (outcome.event_id for outcome in islice(client.events(after=0), 2))
        go_back_and_go_on(federation, federation.replicas)
        assert next(client.events(after=backed_up)).snapshot == LATER[0]
        with pytest.raises(tieline.Refused, match="another history"):
            next(client.events(after=lost))
