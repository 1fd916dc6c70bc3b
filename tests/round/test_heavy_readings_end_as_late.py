"""Readings that are only somewhat too heavy have no solution either, and their center should be told so."""

from deployment import synth
from namespaces import in_namespaces
from open_bugs import open_bug, promised
from wide_area import WideArea

ROUND_TRIP_S = 0.3
GROWTH = 10


def with_heavier_loads(readings):
    rows = [line.split(",") for line in readings.decode().splitlines()]
    for row in rows:
        if row[0] == "bus" and row[2] == "qd":
            row[3] = str(GROWTH * float(row[3]))
    return "".join(",".join(row) + "\n" for row in rows).encode()


@open_bug("heavy-readings-end-as-late")
@in_namespaces
def test_too_much_reactive_load_is_refused_as_diverged_within_the_deadline(program, tmp_path):
    study = synth(program, tmp_path, "--areas 3 --buses 150 --ties 12 --contingencies 10")
    federation = WideArea(program, study, tmp_path, "--replicas", 1)
    federation.set_apart(ROUND_TRIP_S)
    with federation.running():
        federation.must_publish(1)
        (federation.center_folder("area-2") / "snapshots/1.csv").write_bytes(
            with_heavier_loads(federation.readings("area-2"))
        )
        outcome = federation.decide(2)
        assert outcome["state"] == "incomplete", outcome
        promised(outcome["reason"] != "late", outcome)
