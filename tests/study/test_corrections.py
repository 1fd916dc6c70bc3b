"""A study can try the correction of a snapshot that was refused."""

from open_bugs import promised
from studying import HEADER, ask, outcome, with_rows
from test_slack_bound import NETWORK

from harness.federation import now


def test_a_study_puts_back_the_reading_that_was_last_published(start):
    federation = start(NETWORK, "--replicas", 1)
    asker, files = federation.replicas[0], federation.snapshot_files(1)
    assert federation.publish(1, files).solution
    files[asker.center] = with_rows(files[asker.center], f"{HEADER}bus,1,pd,3000\n")
    for replica in federation.replicas:
        replica.submit(2, now(), files[replica.center])
    assert asker.outcome(2)["state"] == "incomplete"

    end = outcome(asker, ask(asker, snapshot=2, changes=f"{HEADER}bus,1,pd,300\n"))
    promised(end["state"] == "done", f"it fails as {end['reason']}")
