"""A center's feed goes on while its replica moves to a later release."""

import shutil

import pytest
from founding import OwnCenter, founded, submitted
from importing import Watcher
from raw_ring import Ring
from upgrading import PREVIOUS, ROOT, again, await_program, from_last_release, install, to_next_release

from harness.federation import Program


def with_importer(program, code, folder):
    """A copy of the program, whose importer has that code."""
    copy = Program(folder / "bin/tieline")
    for file in copy.path, copy.importers_python:
        file.parent.mkdir(parents=True)
    shutil.copy(program.path, copy.path)
    packages = ROOT / "build/lib/tieline/importer"
    copy.importers_python.write_text(f'#!/bin/sh\nPYTHONPATH={code}:{packages} exec /usr/bin/python3 -S -P -u "$@"\n')
    copy.importers_python.chmod(0o755)
    return copy


@pytest.mark.parametrize(
    ("make", "old_code"), [(from_last_release, PREVIOUS / "python"), (to_next_release, ROOT / "python")]
)
def test_the_previous_importer_runs_until_the_activation(make, old_code, program, tmp_path):
    upgrade = make(tmp_path / "new")
    upgrade.new.importers_python.parent.symlink_to(program.importers_python.parent)
    upgrade.previous.with_name("python").symlink_to(old_code)
    old = with_importer(upgrade.old, old_code, tmp_path / "old")
    (first := tmp_path / "first.raw").write_bytes(Ring().raw())
    with founded(old, tmp_path, {"solo": first}, by_area=True) as centers:
        replica, before = centers["solo"]
        federation = OwnCenter(old, tmp_path / "solo/FED")

        def publish(watcher, cycle):
            export = Ring(loads={"2,'1'": 150 + cycle, "2,'2'": 50, "3,'1'": 80}).raw()
            watcher.hand(f"{cycle}.raw", export)
            assert submitted(watcher.wait_for(f"{cycle}.raw: submitted", "refused"))[0] == cycle
            assert again(lambda: replica.outcome(cycle))["state"] == "published"

        publish(before, 1)
        before.kill()
        center = federation.folder / "centers/solo"
        with Watcher(upgrade.new, first, center, before.exports, "--area", "1") as watcher:
            watcher.wait_for("The previous release's importer runs")
            publish(watcher, 2)
            assert str(upgrade.previous) in watcher.command_line()
            try:
                install(federation, replica, upgrade.new)
                publish(watcher, 3)
                await_program([replica], upgrade.new)
                publish(watcher, 4)
                assert str(upgrade.previous) not in watcher.command_line()
                assert "The upgrade is active.\n" in watcher.said
            finally:
                federation.down()
