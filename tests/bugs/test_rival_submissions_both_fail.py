"""Of two contents for one ID, one is taken and the other gets 409, also while a minority is down."""

from deployment import Deployment
from open_bugs import open_bug, promised
from rivals import DEADLINE_S, tie

from harness.federation import now


@open_bug("rival-submissions-both-fail", is_race=True)
def test_one_of_two_rivals_is_taken_while_the_third_replica_is_down(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        federation.kill(federation.centers["area-1"][2])
        for snapshot in range(1, 11):
            promised(not tie(federation, snapshot, now()), "both rivals were told 410")
