"""Studies go on while some replicas run the last release."""

from open_bugs import promised
from studying import HEADER, ask, done, outcome
from test_upgrade import install
from test_upgrade_from_release import released  # noqa: F401

from harness.federation import split


def test_a_study_outlasts_the_restart_of_the_only_upgraded_replica(program, released, study, tmp_path):  # noqa: F811
    with split(released, study, tmp_path / "federation").running() as federation:
        home, _, upgraded = federation.centers["area-1"]
        assert federation.publish(1, federation.snapshot_files(1)).solution
        install(federation, upgraded, program)
        name = done(home, snapshot=1, outages=[])["study"]
        assert outcome(upgraded, name)["state"] == "done"

        install(federation, upgraded, program)
        answer = upgraded.call("GET", f"/v1/studies/{name}?wait=30")
        promised(answer.json().get("state") == "done", f"it answers {answer.status}")


def test_a_change_that_both_releases_study_is_studied_by_a_mix(program, released, tmp_path):  # noqa: F811
    study = tmp_path / "study"
    released.succeed("synth", study, "--areas", 3, "--buses", 90, "--ties", 9, "--contingencies", 9)
    with split(released, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        asker, files = federation.replicas[0], federation.snapshot_files(1)
        assert federation.publish(1, files).solution
        loads = [row.rsplit(",", 1) for row in files[asker.center].decode().splitlines() if ",pd," in row]
        changes = HEADER + "".join(f"{reading},{1.4 * float(value)}\n" for reading, value in loads)
        done(asker, snapshot=1, changes=changes)

        install(federation, asker, program)
        end = outcome(asker, ask(asker, snapshot=1, changes=changes))
        promised(end["state"] == "done", f"it fails as {end['reason']}")
