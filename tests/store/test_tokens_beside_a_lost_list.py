"""A simulated center in which a replica denies a confirmed token for a moment."""

import os
import subprocess

from built import TIELINE
from open_bugs import open_bug, promised


# Any change to the store's messages gives the seed another run.
@open_bug("new-token-is-denied-for-a-moment", is_race=True)
def test_a_confirmed_token_is_never_unknown():
    command = [TIELINE.with_name("store_test"), "--gtest_filter=SeededFaults.TokensOfThreeReplicas"]
    seed = {"TIELINE_FIRST_SEED": "1526", "TIELINE_SEEDS": "1"}
    said = subprocess.run(command, env=os.environ | seed, capture_output=True, text=True, check=False).stdout
    assert "1 test from SeededFaults" in said
    promised("a confirmed token works" not in said, "a replica has called it unknown")
