"""A center restores a backup, and its newer archive comes into reach only after the start."""

import json
import shutil

from deployment import Deployment
from open_bugs import promised, within

from harness.federation import now
from harness.replica import wait_until


def register_another_model(replica):
    header, *rows = (replica.folder / "contingencies.csv").read_text().splitlines()
    files = {"case": replica.model(), "contingencies": "\n".join([header, *rows[::-1], ""])}
    path = f"/v1/models?rank={replica.get('/v1/models/ranks')['next_rank']}"
    return replica.succeed("POST", path, json.dumps(files).encode()).json()["model_version"]


def test_the_siblings_copy_the_model_of_a_solution_that_the_archive_brings_back(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        replica, sibling, _ = center = federation.centers["area-1"]
        archive = tmp_path / "archive"
        program.succeed("backup", "--config", replica.settings, tmp_path / "backup")
        version = register_another_model(replica)
        for snapshot in (1, 2):
            replica.submit(snapshot, now(), federation.readings("area-1"), f"&model_version={version}")
            federation.must_publish(snapshot, federation.one_per_center()[1:])
        wait_until(lambda: program.run("verify", "--config", replica.settings, 2).returncode == 0, "it holds both")
        program.succeed("archive", "--config", replica.settings, archive, "--keep", 1)

        federation.wipe(*center)
        archive.rename(tmp_path / "unmounted")
        program.succeed("restore", "--config", replica.settings, tmp_path / "backup")
        federation.restart(center)
        wait_until(lambda: replica.metric("lost_solutions") > 0, "it has counted its losses")
        (tmp_path / "unmounted").rename(archive)
        assert sibling.get("/v1/solutions/1/area")["buses"]
        within(25, lambda: program.run("verify", "--config", sibling.settings, 1).returncode == 0)

        federation.wipe(replica)
        shutil.rmtree(archive)
        replica.settings.with_suffix(".archive").unlink()
        federation.restart([replica])
        answer = replica.call("GET", "/v1/solutions/1/area")
        promised(answer.status == 200, f"the loss of one machine has lost a solution: {answer}")
