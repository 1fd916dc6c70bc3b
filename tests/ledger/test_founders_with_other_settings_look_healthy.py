"""Replicas whose first charters differ refuse each other, and say how they differ."""

import re

import pytest
from deployment import Deployment
from open_bugs import within

EDITS = {
    'slack = "reference"': lambda text: text.replace('slack = "shared"', 'slack = "reference"'),
    "deadline_s = 7": lambda text: re.sub(r"deadline_s = .*", "deadline_s = 7", text),
    "2 centers with 6 replicas": lambda text: re.sub(r"precedence = .*", "", text[: text.rindex("[[centers]]")]),
    "3 centers with 8 replicas": lambda text: re.sub(r', "[^"]*"\](?!.*replicas =)', "]", text, flags=re.S),
}


@pytest.mark.parametrize("term", EDITS)
def test_a_center_with_another_charter_is_refused_by_name(program, study, tmp_path, term):
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-2")
    with federation.running():
        odd, witness = federation.centers["area-2"], federation.centers["area-1"][0]
        files = [replica.folder.parents[1] / "federation.toml" for replica in odd]
        federation.wipe(*odd)
        for file in files:
            file.write_text(EDITS[term](file.read_text()))
        federation.start(odd)

        def disputes():
            return [each for each in witness.get("/v1/status")["warnings"] if "federation.toml" in each]

        assert within(20, lambda: any(f"area-2/0, area-2/1, area-2/2 ({term}" in each for each in disputes()))
        for replica in odd:
            health = replica.call("GET", "/v1/health")
            assert health.status == 503 and "federation.toml differs at area-1/0" in health.json()["message"]

        federation.wipe(*odd)
        for file in files:
            file.write_text(federation.charter.read_text())
        federation.restart(odd)

        def has_greeted_all():
            centers = witness.get("/v1/status")["centers"]
            return all(next(each for each in centers if each["center"] == "area-2")["replicas_connected"])

        assert within(20, has_greeted_all)  # They are healthy with a quorum, which need not include the witness.
        assert not disputes()
