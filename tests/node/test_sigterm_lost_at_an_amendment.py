"""A replica stops on SIGTERM, also while it saves a new charter."""

import os

from amendments import approve, draft_command, write_cards
from deployment import Deployment
from open_bugs import promised, within
from shims import build_shim

SIGNALS_AT_THE_RENAME = """
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

int rename(const char* from, const char* to) {
  if (strstr(to, "federation.toml") != NULL) {
    raise(SIGTERM);
  }
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""


def test_a_signal_that_comes_as_the_charter_is_saved_stops_the_replica(program, study, tmp_path):
    library = build_shim(SIGNALS_AT_THE_RENAME, tmp_path)
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-1")
    with federation.running():
        replica, draft = federation.centers["area-1"][2], tmp_path / "next.toml"
        federation.kill(replica)
        federation.restart([replica], os.environ | {"LD_PRELOAD": str(library)})
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        assert within(30, lambda: "event=amended" in federation.log(replica))
        promised(within(20, lambda: not replica.is_running()), "it runs on")
