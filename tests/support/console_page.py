"""Reads a console that may load itself anew."""

from contextlib import contextmanager

from open_bugs import within
from selenium.common.exceptions import WebDriverException

from harness.browser import chromium
from harness.replica import PATIENCE_S


def comes_to_show(browser, section, holds):
    def is_shown():
        try:
            return holds(browser.find_element("css selector", section).text)
        except WebDriverException:  # The page is being drawn or loaded.
            return False

    return within(PATIENCE_S, is_shown)


class Page:
    def __init__(self, browser):
        self.browser = browser

    def find(self, selector):
        return self.browser.find_element("css selector", selector)

    def see(self, selector, words):
        assert comes_to_show(self.browser, selector, lambda text: words in text), self.find("body").text

    def press(self, selector):
        """Also what is redrawn at every poll."""
        self.browser.execute_script("document.querySelector(arguments[0]).click()", selector)

    def start(self, replica):
        """Sends the form of a study, with the submit token if the page asks for it."""
        if not self.find("#study-token input").get_attribute("value"):
            self.press("#study-form button")
            self.see("#study-problem", "needs the submit token")
            self.find("#study-token input").send_keys(replica.token)
        self.press("#study-form button")


@contextmanager
def console(replica, center_folder):
    """Signed in with the read token, at solution 1. Its scripts must raise nothing."""
    with chromium() as browser:
        browser.get(f"{replica.url}/#token={(center_folder / 'keys/read.token').read_text().strip()}")
        page = Page(browser)
        page.see("#solution", "Solution 1")
        yield page
        assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []
