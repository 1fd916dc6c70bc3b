"""A center restores its backup, which ends its named tokens. Later one replica is down."""

import pytest
from deployment import Deployment
from open_bugs import promised, within
from tiny import Network


@pytest.mark.parametrize("listed_before", [True, False])
def test_a_majority_lists_the_tokens(program, tmp_path, listed_before):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        center = first, _, third = federation.centers["area-1"]
        federation.kill(third)
        first.succeed("PUT", "/v1/tokens/anna", b"a" * 40)
        federation.restart([third])
        program.succeed("backup", "--config", first.settings, tmp_path / "backup")
        federation.wipe(*center)
        program.succeed("restore", "--config", first.settings, tmp_path / "backup")
        federation.restart(center)
        first.succeed("PUT", "/v1/tokens/anna", b"b" * 40)
        if listed_before:
            first.get("/v1/tokens")

        federation.kill(third)
        federation.must_publish(1)
        promised(within(10, lambda: first.call("GET", "/v1/tokens").status == 200), "a healthy majority answers 503")
