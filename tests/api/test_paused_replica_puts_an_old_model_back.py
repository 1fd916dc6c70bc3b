"""A registration that its client gave up at a paused replica does not pass those that the client made since."""

from contextlib import closing

import pytest
from deployment import Deployment
from open_bugs import within
from tiny import Network


@pytest.mark.parametrize("is_sent_again", [True, False])
def test_the_model_registered_last_stays_the_newest(program, tmp_path, is_sent_again):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        paused, sibling, _ = federation.centers["area-2"]
        older, newer = (paused.model().replace("\t1\t100\t", f"\t1\t{load}\t") for load in (101, 102))
        paused.pause()
        with closing(paused.connect()) as connection:
            connection.request(*paused.post_model(older), {"Authorization": f"Bearer {paused.token}"})
        if is_sent_again:
            sibling.load_model(older)
        newest = sibling.load_model(newer)
        versions = sibling.get("/v1/status")["model_versions"]
        assert (len(versions), versions[-1]) == (2 + is_sent_again, newest)

        paused.resume()
        assert federation.is_healthy_within(30)
        assert not within(3, lambda: sibling.get("/v1/status")["model_versions"] != versions)
