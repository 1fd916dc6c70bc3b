"""Keeps a replica's disk full until its ledger stops."""

import shutil

import pytest
from open_bugs import within

from harness.replica import at_once

LEAST_RECORDS, MOST_RECORDS = 2200, 3000
"""More than the ledger keeps in memory while it cannot write."""
BEHIND = 100
"""Far more than one step's records."""


def fill(disk):
    """Also takes the room that the replica has kept in reserve, once it gives that up."""
    with pytest.raises(OSError, match="No space left"), (disk / "ballast").open("ab") as ballast:
        ballast.write(bytes(shutil.disk_usage(disk).total))


def position_at(replica):
    return replica.call("GET", "/v1/health").json()["position"]


def has_stopped(full, sound):
    """One that merely lags, on a busy machine, moves on when it is left alone."""
    position = position_at(full)
    return position_at(sound) - position > BEHIND and not within(5, lambda: position_at(full) > position)


def stall_ledger(federation, full, sound, disk):
    """A snapshot with an ID above `MOST_RECORDS` has been published."""
    # An ID below the latest is the quickest way to a record.
    for first in range(1, MOST_RECORDS, 20):
        fill(disk)
        at_once(range(first, first + 20), federation.decide)
        if first + 20 >= LEAST_RECORDS and has_stopped(full, sound):
            break
    else:
        pytest.fail("the full replica's ledger never stopped")
