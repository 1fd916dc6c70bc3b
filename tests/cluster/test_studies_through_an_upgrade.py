"""Forecasts and files of changes that the last release took."""

from scene import TOWN, Scene, rows_text, write_study
from studying import tomorrow
from test_upgrade import install
from test_upgrade_from_release import released  # noqa: F401

from harness.federation import split


def town(release, folder):
    study = write_study(folder / "study", TOWN, ["Lane,branch,Lane"])
    return split(release, study, folder / "federation", "--replicas", 1).running()


def test_a_forecast_that_was_taken_back_fails_no_study(program, released, tmp_path):  # noqa: F811
    with town(released, tmp_path) as federation:
        scene, evening = Scene(federation), tomorrow()
        scene.publish()
        scene[2].succeed("PUT", f"/v1/forecast?for={evening}", rows_text("end,,,").encode())
        assert scene.study(1, forecast_for=evening)["state"] == "done"
        for replica in federation.replicas:
            install(federation, replica, program)
        scene.publish()
        study = scene.study(1, forecast_for=evening)
        assert study["state"] == "done", study
