"""Whatever becomes of a feed's log, its exports are submitted."""

import fcntl
import os
import subprocess
from contextlib import ExitStack

import pytest
from founding import founded
from raw_ring import Ring


@pytest.mark.parametrize("fault", ["closed", "full", "unread"])
def test_a_log_that_takes_nothing_stops_no_export(program, tmp_path, fault):
    (first := tmp_path / "first.raw").write_bytes(Ring().raw())
    with founded(program, tmp_path, {"solo": first}) as centers, ExitStack() as stack:
        replica, logged = centers["solo"]
        logged.kill()
        reader, log = (stack.enter_context(open(*end, 0)) for end in zip(os.pipe(), ("rb", "wb"), strict=True))
        if fault == "closed":
            reader.close()
        elif fault == "full":
            log = stack.enter_context(open("/dev/full", "wb", 0))
        else:
            log.write(bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
        command = [program.path, "import", first, tmp_path / "solo/FED/centers/solo", "--watch", logged.exports]
        feed = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        stack.callback(feed.kill)
        for snapshot in 2, 3:
            logged.hand(f"{snapshot}.raw", Ring().raw())
            assert replica.outcome(snapshot)["state"] == "published"
