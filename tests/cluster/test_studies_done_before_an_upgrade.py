"""A study that the last release has ended keeps its end."""

from contextlib import contextmanager

from open_bugs import open_bug, promised
from studying import done
from test_upgrade import install
from test_upgrade_from_release import released  # noqa: F401
from tiny import Network

from harness.federation import split


@contextmanager
def upgraded_after_studies(program, released, tmp_path):  # noqa: F811
    with split(released, Network().write(tmp_path / "study"), tmp_path / "federation").running() as federation:
        home, _, upgraded = federation.centers["area-1"]
        assert federation.publish(1, federation.snapshot_files(1)).solution
        names = [done(home, snapshot=1)["study"] for _ in range(10)]

        install(federation, upgraded, program)
        yield upgraded, names


@open_bug("upgraded-replica-lists-no-older-study")
def test_an_upgraded_replica_lists_its_old_siblings_studies(program, released, tmp_path):  # noqa: F811
    with upgraded_after_studies(program, released, tmp_path) as (upgraded, names):
        promised(len(upgraded.get("/v1/studies")["studies"]) == len(names), "some are not listed")


def test_an_upgraded_replica_calls_no_done_study_pending(program, released, tmp_path):  # noqa: F811
    with upgraded_after_studies(program, released, tmp_path) as (upgraded, names):
        states = [upgraded.call("GET", f"/v1/studies/{name}").json().get("state") for name in names]
        promised("pending" not in states, states)
