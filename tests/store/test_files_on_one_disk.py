"""One disk has the only copy of some files. Once the center is healthy, that disk is lost."""

import shutil

import pytest
from amendments import approve, await_adoption
from deployment import Deployment, with_rows
from growth import grow, start_new_replica
from open_bugs import promised, within
from studying import counted
from test_replaced_archives import archive, give_up_archive, holds, submit_other_readings, sync
from tiny import Line, Network

from harness.replica import wait_until

SHORT_DETAIL = "[retention]\ndetail_hours = 0.0001\n"


def deploy(program, folder, *options):
    network = Network(lines=[Line(), Line()], outages=["branch-1"])
    return Deployment(program, network.write(folder / "study"), folder, *options)


def outage_state(replica, snapshot):
    key = replica.get(f"/v1/solutions/{snapshot}/contingencies?status=solved")["contingencies"][0]["key"]
    return f"/v1/solutions/{snapshot}/area?contingency={key}"


def archive_the_first_of_two(federation, replica, folder):
    federation.must_publish(1)
    submit_other_readings(federation, 2)
    wait_until(lambda: holds(federation.program, replica, 1) and holds(federation.program, replica, 2), "it has both")
    sync(replica)
    archive(federation.program, replica, folder)


def let_detail_expire(federation, *replicas):
    for replica in replicas:
        replica.settings.write_text(replica.settings.read_text() + SHORT_DETAIL)
        federation.kill(replica)
        federation.restart([replica])


def names(files):
    return {path.name for path in files}


def test_a_replica_that_joins_a_lone_one_copies_what_has_expired_in_its_archive(program, tmp_path):
    with deploy(program, tmp_path, "--replicas", 1).running() as federation:
        lone, draft = federation.replicas[0], tmp_path / "next.toml"
        archive_the_first_of_two(federation, lone, tmp_path)
        let_detail_expire(federation, lone)
        wait_until(lambda: counted(lone, "blob_spared"), "it looks after the detail")
        path = outage_state(lone, 1)
        state = lone.get(path)

        grow(federation, 1, draft)
        assert [approve(federation, each, draft).returncode for each in federation.centers] == [0, 0]
        start_new_replica(federation, 1, draft)
        await_adoption(draft, federation.replicas)
        wait_until(federation.replicas[-1].is_healthy, "the next disk may be replaced")

        federation.wipe(lone)
        give_up_archive(lone)
        federation.restart([lone])
        answer = lone.call("GET", path)
        promised(answer.status == 200, f"detail that was served gets {answer.status}")
        assert answer.json()["buses"] == state["buses"]


@pytest.mark.parametrize("mounted", ["at the start", "late"])
def test_archived_files_whose_records_are_lost_are_copied(program, tmp_path, mounted):
    with deploy(program, tmp_path).running() as federation:
        center = first, second, _ = federation.centers["area-1"]
        program.succeed("backup", "--config", first.settings, tmp_path / "backup")
        archive_the_first_of_two(federation, first, tmp_path)
        position = first.position()
        model = first.load_model(with_rows(first.model(), "bus", lambda rows: rows[0].__setitem__(2, "101")))
        wait_until(lambda: all(each.position() > position for each in federation.replicas), "the ledger names it")
        sync(first)
        archive(program, first, tmp_path)
        path = outage_state(first, 1)
        state = first.get(path)
        archived = names(tmp_path.glob("archive-0/blobs/*/*"))
        assert any(name.startswith(model) for name in archived)

        federation.wipe(*center)
        (tmp_path / "archive-0/rows.db").unlink()
        share = (tmp_path / "archive-0").rename(tmp_path / ("unmounted" if mounted == "late" else "archive-0"))
        program.succeed("restore", "--config", first.settings, tmp_path / "backup")
        federation.restart(center)
        share.rename(tmp_path / "archive-0")
        wait_until(lambda: first.metric("lost_solutions") == 1, "the archive gives the first solution")
        wait_until(lambda: all(each.is_healthy() for each in center), "the next disk may be replaced")
        is_copied = within(30, lambda: all(archived <= names(each.blobs()) for each in center[1:]))
        promised(is_copied, "they are healthy, though one archive has the only copy")
        wait_until(lambda: all(each.is_healthy() for each in center), "all know of the copies")
        assert model not in second.get("/v1/status")["model_versions"], "its rank is unknown"

        federation.wipe(first)
        give_up_archive(first)
        federation.restart([first])
        assert [each.get(path)["buses"] for each in center] == [state["buses"]] * 3
        wait_until(lambda: archived <= names(first.blobs()), "what a majority hold is copied in the background")


def test_no_start_waits_for_a_file_that_a_salvaged_record_names_and_nobody_has(program, tmp_path):
    with deploy(program, tmp_path).running() as federation:
        center = first, second, third = federation.centers["area-1"]
        program.succeed("backup", "--config", first.settings, tmp_path / "backup")
        archive_the_first_of_two(federation, first, tmp_path)
        let_detail_expire(federation, second, third)
        wait_until(lambda: counted(first, "blob_spared"), "the detail has expired")
        archived = list(tmp_path.glob("archive-0/blobs/*/*"))
        wait_until(lambda: names(archived) - names(second.blobs()), "it has left the data folders")
        detail = names(archived) - names(second.blobs())

        federation.wipe(*center)
        for path in [tmp_path / "archive-0/rows.db", *(each for each in archived if each.name in detail)]:
            path.unlink()
        program.succeed("restore", "--config", first.settings, tmp_path / "backup")
        for replica in center:
            replica.settings.write_text(replica.settings.read_text().replace(SHORT_DETAIL, ""))
        federation.restart(center)
        wait_until(lambda: names(archived) - detail <= names(second.blobs()), "the rest is copied")
        promised(within(30, lambda: second.metric("lost_solutions") == 2), "nobody records that the detail is lost")
        wait_until(lambda: all(each.is_healthy() for each in center), "all know of the copies")
        sync(second)
        federation.kill(second, third)
        federation.restart([second])
        assert second.get("/v1/solutions/1/area")["buses"]


def test_a_backup_beside_an_unmounted_archive_has_what_expired_there_or_fails(program, tmp_path):
    with deploy(program, tmp_path).running() as federation:
        first, *siblings = federation.centers["area-1"]
        archive_the_first_of_two(federation, first, tmp_path)
        share = (tmp_path / "archive-0").rename(tmp_path / "unmounted")
        for sibling in siblings:
            federation.kill(sibling)
            sibling.settings.write_text(f"{sibling.settings.read_text()}[retention]\nsolution_hours = 0.0001\n")
            federation.restart([sibling])
        wait_until(lambda: not any(holds(program, each, 1) for each in siblings), "a majority have erased it")
        sync(first)

        backup = "backup", "--config", first.settings, tmp_path / "backup"
        result = program.run(*backup)
        promised(result.returncode == 1, "a whole backup lacks a solution that the archive has")
        assert "out of reach" in result.stderr
        program.succeed(*backup, "--allow-incomplete", 1)
        shutil.rmtree(tmp_path / "backup")
        share.rename(tmp_path / "archive-0")
        program.succeed(*backup)
        assert holds(program, first, 1, "--data", tmp_path / "backup")
