"""With a minority of every center dead the federation publishes, and an amendment must not end that."""

from amendments import approve, draft_command, write_cards
from deployment import Deployment
from open_bugs import promised, within


def test_an_amendment_is_held_back_or_survived_when_two_of_three_centers_lack_a_replica(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    for replica in federation.replicas:
        replica.set("grace_s", 2)
    with federation.running():
        federation.kill(federation.centers["area-1"][2], federation.centers["area-2"][2])
        federation.must_publish(1, present := [replicas[0] for replicas in federation.centers.values()])

        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        if all(approve(federation, center, draft).returncode == 0 for center in federation.centers):
            assert within(60, lambda: "revision = 1" in federation.charter.read_text())
            promised(within(10, lambda: serves_revision_1(present[0])), "the new ledger waits for the dead replicas")
        federation.must_publish(2, present)


def serves_revision_1(replica):
    try:
        return replica.call("GET", "/v1/status").json().get("revision") == 1 and replica.is_healthy()
    except (OSError, ValueError):
        return False
