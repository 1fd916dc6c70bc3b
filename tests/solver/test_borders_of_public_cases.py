"""The verdict on a public case's outage does not depend on where the borders run."""

import shutil

from deployment import Deployment
from open_bugs import promised
from verdicts import PUBLIC_CASES


def test_an_outage_of_case145_has_one_verdict_in_two_areas_and_in_three(program, tmp_path):
    shutil.copy(PUBLIC_CASES / "case145.m", tmp_path / "case.m")
    (tmp_path / "contingencies.csv").write_text("id,kind,element\nline,branch,424\n")

    def status_in(areas):
        (folder := tmp_path / f"in-{areas}").mkdir()
        options = "--areas", areas, "--replicas", 1, "--deadline", 300
        with Deployment(program, tmp_path, folder, *options).running() as federation:
            federation.must_publish(1)
            return federation.replicas[0].get("/v1/solutions/1/contingencies")["contingencies"][0]["status"]

    statuses = status_in(2), status_in(3)
    promised(statuses[0] == statuses[1], statuses)
