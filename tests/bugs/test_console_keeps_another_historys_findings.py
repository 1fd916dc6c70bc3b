"""A console that stays open shows the history that its replica has now."""

import pytest
from deployment import Deployment
from open_bugs import promised, within
from selenium.common.exceptions import WebDriverException
from tiny import Network

from harness.browser import chromium
from harness.replica import PATIENCE_S

SHOWN = 5


def comes_to_show(browser, section, holds):
    def is_shown():
        try:
            return holds(browser.find_element("css selector", section).text)
        except WebDriverException:  # The page is being drawn or loaded.
            return False

    return within(PATIENCE_S, is_shown)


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
