"""A limit was raised on the machines, and not in the operator's folder. Two machines are then replaced in turn."""

import pytest
from deployment import Deployment
from open_bugs import promised, within


@pytest.mark.parametrize("limit", ["solution_hours", "detail_hours"])
def test_new_machines_erase_nothing_that_the_old_ones_kept(program, study, tmp_path, limit):
    federation = Deployment(program, study, tmp_path)
    for replica in federation.centers["area-1"]:
        replica.settings.write_text(f"{replica.settings.read_text()}[retention]\n{limit} = 0.0001\n")
    federation.move_to_own_folders("area-1")
    for replica in federation.centers["area-1"]:
        replica.settings.write_text(replica.settings.read_text().replace(f"{limit} = 0.0001", f"{limit} = 8760"))
    with federation.running():
        staying = federation.replicas[2]
        for snapshot in (1, 2):
            federation.publish(snapshot, federation.snapshot_files(snapshot))
        key = staying.get("/v1/solutions/1/contingencies?status=solved")["contingencies"][0]["key"]
        path = f"/v1/solutions/1/area?contingency={key}"
        assert staying.get(path)["buses"]

        for index in (0, 1):
            trial = program.run("pack", federation.center_folder("area-1"), index, tmp_path / f"trial-{index}")
            if trial.returncode != 0:
                assert f"lower retention.{limit}" in trial.stderr
                return
            federation.kill(federation.replicas[index])
            federation.replicas[index] = federation.pack("area-1", index, tmp_path / f"new-{index}")
            federation.restart([federation.replicas[index]])

        promised(not within(30, lambda: staying.call("GET", path).status == 410), "a year's detail is erased")


@pytest.mark.parametrize("limit", ["detail_hours", "detail_gb"])
def test_a_default_counts_as_a_limit(program, study, tmp_path, limit):
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-1")
    for replica in federation.centers["area-1"]:
        replica.settings.write_text(f"{replica.settings.read_text()}[retention]\n{limit} = 8760\n")
    with federation.running():
        result = program.run("pack", federation.center_folder("area-1"), 0, tmp_path / "new")
    assert f"lower retention.{limit}" in result.stderr
