"""Two centers of three are down past a deadline, and one of them returns before the other."""

from contextlib import contextmanager

from deployment import Deployment, synth
from open_bugs import promised

from harness.replica import wait_until


@contextmanager
def three_centers(program, tmp_path):
    study = synth(program, tmp_path, "--areas 3 --buses 90 --ties 12 --contingencies 6")
    with Deployment(program, study, tmp_path, "--deadline", 4, "--replicas", 1).running() as federation:
        yield federation, *federation.replicas


def missing_in_the_ledger(replica):
    def is_recorded():
        answer = replica.call("GET", "/v1/snapshots/1").json()
        return answer.get("state") == "incomplete" and not answer["provisional"]

    wait_until(is_recorded, "the ledger has the refusal")
    return replica.outcome(1)["missing_areas"]


def test_the_center_that_ran_and_submitted_is_not_named(program, tmp_path):
    with three_centers(program, tmp_path) as (federation, survivor, first, last):
        federation.kill(first, last)
        federation.submit(1, [survivor])
        assert survivor.outcome(1)["state"] == "incomplete"
        federation.restart([first])
        missing = missing_in_the_ledger(survivor)
        promised(missing == ["area-2", "area-3"], missing)


def test_both_are_named_though_the_survivor_has_restarted(program, tmp_path):
    with three_centers(program, tmp_path) as (federation, survivor, first, last):
        federation.kill(last)
        federation.submit(1, [first, survivor])
        federation.kill(first)
        assert survivor.outcome(1)["state"] == "incomplete"
        federation.kill(survivor)
        federation.restart([survivor, first])
        missing = missing_in_the_ledger(survivor)
        promised(missing == ["area-2", "area-3"], missing)
