"""A restart with `up` leaves a center's models as they are. Only files that have changed are loaded, and it says so."""

import os

import pytest
from deployment import Deployment
from tiny import Line, Network

from harness.federation import split

LONGER = "id,kind,element\nbranch-1,branch,1\nbranch-2,branch,2\n"


def small_study(tmp_path):
    return Network(lines=[Line()] * 2, outages=["branch-1"]).write(tmp_path / "study")


def versions(replica):
    return replica.get("/v1/status")["model_versions"]


@pytest.mark.parametrize("was_started_by_up", [True, False])
def test_files_that_now_read_as_another_model_are_not_loaded(program, tmp_path, was_started_by_up):
    """The center's model is not what this program makes of its files, and the earlier one has left no note."""
    with Deployment(program, small_study(tmp_path), tmp_path, "--replicas", 1).running() as federation:
        replica = federation.replicas[0]
        before, listed = versions(replica), replica.folder / "contingencies.csv"
        listed.write_text(LONGER)
        os.utime(listed, (1, 1))
        if was_started_by_up:
            (federation.folder / "nodes.json").write_text("[]")
        assert f"area-1 keeps its model {before[0]}" in program.succeed("up", federation.folder)
        program.succeed("up", federation.folder)
        assert versions(replica) == before
        federation.must_publish(1)


@pytest.mark.parametrize("has_a_note", [True, False])
def test_files_that_were_edited_are_loaded_with_a_remark(program, tmp_path, has_a_note):
    with split(program, small_study(tmp_path), tmp_path / "federation", "--replicas", 1).running() as federation:
        center = federation.folder / "centers/area-1"
        (center / "contingencies.csv").write_text(LONGER)
        if has_a_note:
            os.utime(center / "contingencies.csv", (1, 1))
        else:
            (center / "last-up").unlink()
            os.utime(federation.folder / "nodes.json", (1, 1))
        said = program.succeed("up", federation.folder)
        _, further = versions(federation.replicas[0])
        assert f"area-1 has a further model, {further}" in said
