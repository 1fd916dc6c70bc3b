"""A console that stays open shows the history that its replica has now."""

import pytest
from console_page import comes_to_show
from deployment import Deployment
from open_bugs import promised
from tiny import Network

from harness.browser import chromium

SHOWN = 5


@pytest.mark.parametrize("published", [SHOWN, SHOWN - 1, None])
def test_after_every_center_has_gone_back(program, tmp_path, published):
    deployment = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1)
    with deployment.running() as federation, chromium() as browser:
        replica = federation.replicas[0]
        federation.must_publish(SHOWN)
        browser.get(f"{replica.url}/#token={replica.token}")
        assert comes_to_show(browser, "#tiles .figure", lambda text: text == "0")

        browser.set_network_conditions(offline=True, latency=0, throughput=0)
        federation.wipe(*federation.replicas)
        (replica.folder / "model.m").write_text(replica.model().replace("\t1.1\t0.9", "\t0.95\t0.9"))
        federation.up()
        if published:
            federation.must_publish(published)
        browser.delete_network_conditions()

        if published:
            promised(comes_to_show(browser, "#tiles .figure", lambda text: text == "1"), "the violation is not shown")
            assert comes_to_show(browser, "#solution", lambda text: f"Solution {published}," in text)
        else:
            promised(comes_to_show(browser, "#violations", lambda text: "No solution" in text), "the old one is shown")
