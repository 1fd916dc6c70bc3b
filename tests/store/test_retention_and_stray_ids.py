"""IDs that are far from the live ones do not change what retention erases."""

from deployment import Deployment
from open_bugs import promised, within
from tiny import Network

from harness.federation import now

LIVE = 1_800_000_000


def with_limit(program, folder, limit, *options):
    """At the first center."""
    federation = Deployment(program, Network().write(folder / "study"), folder, "--replicas", 1, *options)
    settings = federation.replicas[0].settings
    settings.write_text(f"{settings.read_text()}[retention]\n{limit}\n")
    return federation


def is_stored(program, replica, snapshot):
    """A read could be answered from memory."""
    return "expired" not in program.run("verify", "--config", replica.settings, snapshot).stderr


def test_refused_readings_are_erased_before_a_later_solution(program, tmp_path):
    with with_limit(program, tmp_path, "solution_gb = 0.000005", "--deadline", 3).running() as federation:
        replica = federation.replicas[0]
        strays = range(1000 * LIVE, 1000 * LIVE + 100)
        for stray in strays:
            replica.submit(stray, now(), federation.readings("area-1"))
        assert all(replica.outcome(stray)["state"] == "incomplete" for stray in strays)

        solution = federation.publish_first(LIVE)
        federation.publish_first(solution + 1)
        is_erased = within(10, lambda: not is_stored(program, replica, solution))
        promised(not is_erased, "a new solution is erased, and older refused readings stay")


def test_a_neighbours_low_ids_keep_no_solution_past_its_age(program, tmp_path):
    with with_limit(program, tmp_path, "solution_hours = 0.0008").running() as federation:
        replica, neighbour = federation.replicas
        solution = federation.publish_first(LIVE)
        federation.publish_first(solution + 1)
        strays = iter(range(1, LIVE))

        def is_erased_after_another_stray():
            neighbour.submit(next(strays), now(), federation.readings("area-2"))
            return not is_stored(program, replica, solution)

        promised(within(10, is_erased_after_another_stray), "a solution of three times the greatest age is kept")
