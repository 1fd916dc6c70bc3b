"""Forecasts and files of changes that the last release took."""

import pytest
from scene import TOWN, Scene, rows_text, write_study
from studying import tomorrow
from test_upgrade import install
from test_upgrade_from_release import released  # noqa: F401

import tieline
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


def test_the_last_release_takes_a_whole_file_of_changes_from_this_command(program, released, tmp_path):  # noqa: F811
    with town(released, tmp_path) as federation:
        scene, file = Scene(federation), tmp_path / "changes.csv"
        scene.publish()
        file.write_text(rows_text("load,1,p,90", "end,,,").strip())
        result = program.run("study", scene.folder(2), "--changes", file)
        assert result.returncode == 0, result.stderr
        with scene.client(2) as client:
            assert client.studies.run(1, file).area().ties["p_mw"].abs().sum() == pytest.approx(110, abs=0.1)
            file.write_text(rows_text("load,1,p,90")[:-2])
            with pytest.raises(tieline.Refused, match="cut off"):
                client.studies.run(1, file)
        assert "cut off" in program.run("study", scene.folder(2), "--changes", file).stderr
