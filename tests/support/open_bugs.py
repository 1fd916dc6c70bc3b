"""Marks the test of a bug that is still open. A cure removes the mark, and its line in the README."""

import time

import pytest


class BrokenPromise(Exception):
    """The bug has shown. Any other exception, a failed `assert` too, means that the test could not set its scene."""


def open_bug(name, *, is_race=False):
    """A test that passes fails the run, so that a cure shows, unless timing or rounding may spare it."""
    return pytest.mark.xfail(reason=f"open bug: {name}", raises=BrokenPromise, strict=not is_race)


def promised(holds, complaint):
    if not holds:
        raise BrokenPromise(complaint)


def within(limit_s, holds):
    """Whether it comes to hold in that time."""
    give_up_s = time.monotonic() + limit_s
    while not holds():
        if time.monotonic() > give_up_s:
            return False
        time.sleep(0.05)
    return True
