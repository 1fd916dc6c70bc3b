"""Readings with no solution are refused as `diverged`, and their center is the suspect, however far away it is."""

from deployment import synth
from namespaces import in_namespaces
from open_bugs import promised
from steps import with_load_in_kilowatts
from wide_area import WideArea

ROUND_TRIP_S = 0.25
"""The whole search for a solution takes over 150 of them."""


@in_namespaces
def test_a_load_in_kilowatts_is_traced_to_its_center_within_the_deadline(program, tmp_path):
    study = synth(program, tmp_path, "--areas 3 --buses 150 --ties 12 --contingencies 10")
    federation = WideArea(program, study, tmp_path, "--replicas", 1)
    federation.set_apart(ROUND_TRIP_S)
    with federation.running():
        federation.must_publish(1)
        mistyped, _ = with_load_in_kilowatts(federation.readings("area-2"))
        (federation.center_folder("area-2") / "snapshots/1.csv").write_bytes(mistyped)
        outcome = federation.decide(2)
        promised((outcome["reason"], outcome["suspect_areas"]) == ("diverged", ["area-2"]), outcome)
