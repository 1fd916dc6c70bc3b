"""More hard outages than a replica runs at once."""

import re

from steps import publish

from harness.federation import split


def total(federation, metric):
    texts = (replica.succeed("GET", "/metrics").body.decode() for replica in federation.replicas)
    return sum(float(value) for text in texts for value in re.findall(rf"^tieline_{metric} (\S+)$", text, re.M))


def test_they_wait_their_turn_and_no_message_is_dropped(program, study, tmp_path):
    federation = split(program, study, tmp_path, "--replicas", 1, "--deadline", 100)
    folder = tmp_path / "centers/area-1"
    with federation.running():
        first = publish(federation, 1)
        ties = [tie["id"] for tie in first.areas[0]["ties"]]
        rows = [f"parting-{copy},branch,{tie}\n" for copy in range(700) for tie in ties]
        (folder / "contingencies.csv").write_text("id,kind,element\n" + "".join(rows))
        # They are hard because they also cut off the reference bus.
        model = folder / "model.m"
        model.write_text(model.read_text().replace("mpc.bus = [\n\t1\t1\t", "mpc.bus = [\n\t1\t3\t"))
        federation.load_another_model("area-1")
        dropped = total(federation, "dropped_messages_total")
        outages = publish(federation, 2).outages
        assert total(federation, 'events_total{event="hard_outage_waited"}') > 0
        assert total(federation, "dropped_messages_total") == dropped
    verdicts = [(each["status"], each["reason"]) for name, each in outages.items() if name.startswith("parting")]
    assert verdicts == 700 * verdicts[:1]
