"""Importers, models and lists across releases."""

import json
import re
import shutil
import subprocess

import pytest
from assessing import study_of
from deployment import Deployment
from founding import OwnCenter, founded, submitted
from importing import Watcher, imported
from raw_records import PLAIN, changed, network, raw
from raw_ring import Ring
from sample_networks import FEEDERS
from solving import solved
from upgrading import PREVIOUS, ROOT, again, await_program, from_last_release, install, to_next_release

from harness.federation import Program
from harness.replica import wait_until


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
def test_the_previous_importer_runs_until_the_activation_and_needs_no_first_file(make, old_code, program, tmp_path):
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
            first.unlink()
            try:
                install(federation, replica, upgrade.new)
                publish(watcher, 3)
                await_program([replica], upgrade.new)
                publish(watcher, 4)
                assert str(upgrade.previous) not in watcher.command_line()
                assert "The upgrade is active.\n" in watcher.said
            finally:
                federation.down()


FOLLOW_A_RESTORE = """
import os, sys
from pathlib import Path
from tieline.importer.releases import Releases

os.execve = lambda _, command, environment: sys.exit(f"became {command}")
program, first, center = map(Path, sys.argv[1:])
releases = Releases(program, first, center, iter([11, 10]).__next__)
releases.follow()
print("followed once")
releases.follow()
"""


def test_an_importer_hands_over_again_if_a_restore_brings_the_earlier_version_back(program, tmp_path):
    (previous := tmp_path / "lib/tieline/protocol-10").mkdir(parents=True)
    (first := tmp_path / "first.raw").touch()
    command = [program.importers_python, "-c", FOLLOW_A_RESTORE, tmp_path / "bin/tieline", first, tmp_path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert "followed once" in result.stdout and str(previous / "tieline") in result.stderr, result


BUSES = range(1, 5)
RING = network(
    bus=[f"ibus={bus} baskv=230 area={bus} ide={3 if bus == 1 else 2}" for bus in BUSES],
    load=[f"ibus={bus} pl=100" for bus in BUSES],
    generator=[f"ibus={bus} pg=100 pt=300 pb=0" for bus in BUSES],
    acline=[f"ibus={bus} jbus={bus % 4 + 1} xpu=0.1" for bus in BUSES],
)


class LastCenterLate(Deployment):
    def up(self):
        self.restart(self.replicas[:-1])
        self.restart(self.replicas[-1:])


def registered(replica):
    files = {"case": "model.csv", "contingencies": "contingencies.csv"}
    body = json.dumps({key: (replica.folder / name).read_text() for key, name in files.items()})
    return replica.call("POST", "/v1/models", body.encode()).json()


def test_a_new_federation_takes_its_imported_model(program, tmp_path):
    (listed := tmp_path / "list.con").write_text("CONTINGENCY SHED\nDECREASE BUS 1 LOAD BY 20 MW\nEND\nEND\n")
    study = study_of(program, tmp_path, RING, "--outages", listed)
    with LastCenterLate(program, study, tmp_path, "--replicas", 1).running() as federation:
        # The first center may learn of the last one's seat a moment later.
        wait_until(lambda: "model_version" in registered(federation.replicas[0]), "the model is taken")


def test_the_default_list_of_the_last_release_is_known_as_that(program, tmp_path):
    bank = network(transformer=["ibus=3 jbus=1 kbus=2 ckt='T' x1_2=0.2 x2_3=0.2 x3_1=0.2"])
    (file := tmp_path / "case.raw").write_bytes(
        raw(solved(program, tmp_path, changed(FEEDERS, "bus", "area=2") | bank))
    )
    program.succeed("import", file, tmp_path / "own", "--area", 1)
    listed = (tmp_path / "own/contingencies.csv").read_text()
    older = re.sub(r" winding \d,", ",", listed)
    assert older != listed
    with imported(program, tmp_path / "whole.raw", raw(FEEDERS)) as federation:
        center = federation.folder / "centers/area-1"
        (center / "contingencies.csv").write_text(older)
        with Watcher(program, file, center, tmp_path / "exports", "--area", "1") as watcher:
            submitted(watcher.take("2.raw", file.read_bytes()))


def test_the_default_list_of_an_import_that_found_other_equipment_is_known_as_that(program, tmp_path):
    (earlier := tmp_path / "earlier.raw").write_bytes(raw(PLAIN))
    program.succeed("import", earlier, tmp_path / "own", "--own")
    with imported(program, file := tmp_path / "case.raw", raw(FEEDERS)) as federation:
        center = federation.folder / "centers/area-1"
        for name in ("model.csv", "contingencies.csv"):
            (center / name).write_bytes((tmp_path / "own" / name).read_bytes())
        with Watcher(program, file, center, tmp_path / "exports") as watcher:
            submitted(watcher.take("2.raw", file.read_bytes()))


def test_the_last_release_names_the_upgrade_when_it_refuses_a_new_import(program, study, tmp_path):
    upgrade = from_last_release(tmp_path / "installed")
    (tmp_path / "ring.raw").write_bytes(Ring().raw())
    program.succeed("import", tmp_path / "ring.raw", tmp_path / "own", "--area", 1)
    with Deployment(upgrade.old, study, tmp_path, "--replicas", 1).running() as federation:
        install(federation, replica := federation.replicas[0], upgrade.new)
        result = upgrade.new.run("submit", replica.folder, "--model", tmp_path / "own/model.csv")
    assert result.returncode == 2 and "pmin_mw" in result.stderr and f"protocol {upgrade.protocol}" in result.stderr
