"""Reads a console that may load itself anew."""

from open_bugs import within
from selenium.common.exceptions import WebDriverException

from harness.replica import PATIENCE_S


def comes_to_show(browser, section, holds):
    def is_shown():
        try:
            return holds(browser.find_element("css selector", section).text)
        except WebDriverException:  # The page is being drawn or loaded.
            return False

    return within(PATIENCE_S, is_shown)
