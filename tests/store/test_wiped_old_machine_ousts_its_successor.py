"""A replaced machine that restarts itself was started by nobody, so it leaves the seat to its successor."""

import os
import shutil
from pathlib import Path

from namespaces import in_namespaces
from spare_machine import replaced_while_cut_off

from harness.replica import wait_until


def await_start(federation, old, cause):
    starts = federation.log(old).count("event=started")  # The two machines share a log.
    cause()
    wait_until(lambda: federation.log(old).count("event=started") > starts, "it has started")


def wipe_under_it(federation, old, to):
    await_start(federation, old, lambda: shutil.move(old.data_dir, to))


@in_namespaces
def test_it_exits_though_it_has_restarted_twice(program, tmp_path):
    with replaced_while_cut_off(program, tmp_path) as (federation, old):
        wipe_under_it(federation, old, tmp_path / "removed")
        wipe_under_it(federation, old, tmp_path / "removed again")


@in_namespaces
def test_it_exits_though_it_has_restarted_for_hours(program, tmp_path):
    """It is handed what 4,096 restarts would have left."""
    with replaced_while_cut_off(program, tmp_path) as (federation, old):
        wipe_under_it(federation, old, tmp_path / "removed")
        handed = dict(each.partition("=")[::2] for each in Path(f"/proc/{old.pid}/environ").read_text().split("\0"))
        lineage = " ".join([handed["TIELINE_LINEAGE"], *map(str, range(1, 4097))])
        federation.kill(old)
        await_start(federation, old, lambda: federation.start([old], os.environ | {"TIELINE_LINEAGE": lineage}))
        wipe_under_it(federation, old, tmp_path / "removed again")
