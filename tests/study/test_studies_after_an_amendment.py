"""A study of a solution that was published under other physics."""

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE


def test_a_study_without_changes_clears_no_violation(program, tmp_path):
    buses = [Bus(1, REFERENCE), Bus(2, PV, pd=100, qd=120)]
    network = Network(buses, [Unit(1, 90), Unit(2, 10, qmax=10)], [Line()])
    with Deployment(program, network.write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        federation.must_publish(1)
        assert federation.replicas[1].get("/v1/solutions/1/area")["violations"]
        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--no-q-limits"))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, federation.replicas)

        told = program.run("study", federation.center_folder("area-2"), 1).stdout
        assert "Cleared violations: none" in told
        assert "OTHER SETTINGS" in told
