"""Readings that make no sense under the settings in force are never solved, whenever they were confirmed."""

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment
from tiny import Bus, Network, Unit

from harness.case import PV, REFERENCE
from harness.federation import now


def test_a_pending_snapshot_with_swapped_limits_is_refused_once_limits_are_on(program, tmp_path):
    study = Network([Bus(1, REFERENCE), Bus(2, PV, pd=100)], [Unit(1, 50), Unit(2, 50)]).write(tmp_path / "study")
    (study / "snapshots/1.csv").write_text("table,element,field,value\ngen,2,qmax,-50\ngen,2,qmin,50\n")
    options = "--no-q-limits", "--replicas", 1, "--deadline", 300
    with Deployment(program, study, tmp_path, *options).running() as federation:
        (neighbour, culprit), measured_at, draft = federation.replicas, now(), tmp_path / "next.toml"
        federation.submit(1, [culprit], measured_at)
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--q-limits"))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, federation.replicas)
        assert federation.is_healthy_within(60)

        federation.submit(1, [neighbour], measured_at)
        outcome = neighbour.outcome(1)
        assert (outcome["state"], outcome.get("suspect_areas")) == ("incomplete", ["area-2"]), outcome
