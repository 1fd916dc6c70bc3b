"""Retention limits, from the settings file to the answers and the files on disk."""

import os
import re
import shutil
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from steps import publish, told

from harness.checker import Assessment
from harness.federation import split
from harness.replica import wait_until

LIMITS = {"area-1": "detail_hours = 0.0001", "area-2": "solution_gb = 0.000001"}


def blobs(replica):
    return len(list(Path(replica.data_dir).glob("blobs/*/*")))


def test_each_center_erases_what_is_past_its_own_limits_and_never_the_latest(program, study, tmp_path):
    federation = split(program, study, tmp_path)
    for center, limit in LIMITS.items():
        for file in (tmp_path / "centers" / center).glob("replica-*.toml"):
            file.write_text(f"{file.read_text()}[retention]\n{limit}\n")
    with federation.running():
        *_, latest = (publish(federation, number, number) for number in (1, 2, 3))
        # Beside the model and the roster, a snapshot has its submission, seal, assessment, results and detail.
        kept = {"area-1": 15, "area-2": 7, "area-3": 17}
        wait_until(lambda: all(blobs(each) == kept[each.center] for each in federation.replicas), "old blobs are gone")

        key = next(entry["key"] for entry in latest.outages.values() if entry["status"] == "solved")
        paths = ["1/area", f"1/area?contingency={key}", f"3/area?contingency={key}"]
        statuses = [
            [each.call("GET", f"/v1/solutions/{path}").status for path in paths] for each in federation.one_per_center()
        ]
        assert statuses == [[200, 410, 200], [410, 410, 200], [200, 200, 200]]
        for each in federation.one_per_center():
            program.succeed("backup", "--config", each.command[-1], tmp_path / f"backup-{each.center}")


def test_a_solution_that_was_just_read_is_gone_once_it_is_erased(program, study, tmp_path):
    federation = split(program, study, tmp_path)
    for file in (tmp_path / "centers/area-2").glob("replica-*.toml"):
        file.write_text(f"{file.read_text()}[retention]\n{LIMITS['area-2']}\n")
    with federation.running():
        replicas = [each for each in federation.replicas if each.center == "area-2"]
        publish(federation, 1, 1)
        assert [each.call("GET", "/v1/solutions/1/area").status for each in replicas] == [200] * 3
        publish(federation, 2, 2)
        wait_until(lambda: all(blobs(each) == 7 for each in replicas), "old blobs are gone")
        assert [each.call("GET", "/v1/solutions/1/area").status for each in replicas] == [410] * 3


def test_a_backup_succeeds_while_retention_erases_what_it_is_copying(program, study, tmp_path):
    federation = split(program, study, tmp_path / "federation")
    for file in federation.folder.glob("centers/area-1/replica-*.toml"):
        file.write_text(f"{file.read_text()}[retention]\nsolution_gb = 0.0001\n")
    with federation.running(), ThreadPoolExecutor(1) as pool:
        replica = federation.replicas[0]
        publish(federation, 1)
        publishing = pool.submit(lambda: [publish(federation, number, 1 + number % 4) for number in range(2, 100)])
        while not publishing.done():
            shutil.rmtree(tmp_path / "backup", ignore_errors=True)
            program.succeed("backup", "--config", replica.command[-1], tmp_path / "backup")
        publishing.result()
        wait_until(lambda: replica.call("GET", "/v1/solutions/1/area").status == 410, "the first has expired")


def mistype_a_limit(federation, replica, monkeypatch):
    settings = Path(replica.command[-1])
    settings.write_text(f"{settings.read_text()}[retention]\nsolution_gb = 0.000001\n")
    federation.restart([replica])


def let_two_days_pass(federation, replica, monkeypatch):
    """On every clock of one machine, so its details are past the default limit."""
    offset = federation.folder / "clock"
    offset.write_text("+0\n")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))))
        patch.setenv("FAKETIME_TIMESTAMP_FILE", str(offset))
        patch.setenv("FAKETIME_CACHE_DURATION", "1")
        patch.setenv("DONT_FAKE_MONOTONIC", "0")
        federation.restart([replica])
    (federation.folder / "later").write_text("+2d\n")
    os.replace(federation.folder / "later", offset)


def times_it_would_have_erased(replica):
    metrics = replica.succeed("GET", "/metrics").body.decode()
    return sum(map(float, re.findall(r'event="(?:expiry_not_agreed|\w+_expired)"\} (\S+)', metrics)))


@pytest.mark.parametrize("mistake", [mistype_a_limit, let_two_days_pass])
def test_one_replica_erases_nothing_that_its_siblings_would_keep(program, study, tmp_path, monkeypatch, mistake):
    with split(program, study, tmp_path).running() as federation:
        first, *_ = [publish(federation, number, number) for number in (1, 2, 3, 4)]
        center = federation.centers["area-1"]
        wait_until(lambda: all(blobs(each) == 22 for each in center), "every replica has every blob")
        federation.kill(center[0])
        mistake(federation, center[0], monkeypatch)
        wait_until(lambda: times_it_would_have_erased(center[0]) >= 3, "it has tried to erase")

        # A start reads every sibling's log, and so would learn of any removal.
        federation.kill(center[1])
        federation.restart([center[1]])
        through = federation.one_per_center(1)
        assert told(Assessment(through, 1)) == told(first)
        key = next(entry["key"] for entry in first.outages.values() if entry["status"] == "solved")
        assert through[0].call("GET", f"/v1/solutions/1/area?contingency={key}").status == 200
        assert [blobs(each) for each in center] == [22] * 3


def test_a_replica_that_is_added_gets_its_centers_retention(program, study, tmp_path):
    center = split(program, study, tmp_path / "federation", "--replicas", 1).folder / "centers/area-1"
    with (center / "replica-0.toml").open("a") as settings:
        settings.write("[retention]\ndetail_hours = 720\ndetail_gb = 0.3\n")
    for index in (1, 2):
        program.succeed("place", center, index, f"127.0.0.1:{7400 + 2 * index}")
        placed = tomllib.loads((center / f"replica-{index}.toml").read_text())
        assert (placed["replica"], placed["retention"]) == (index, {"detail_hours": 720, "detail_gb": 0.3})
