"""Searches of many exchanges, between centers that are far apart."""

import shutil

from deployment import Deployment, synth
from namespaces import in_namespaces
from open_bugs import open_bug, promised
from steps import publish, with_load_in_kilowatts
from verdicts import PUBLIC_CASES, claims_nothing
from wide_area import WideArea

from harness.checker import Assessment

COLLAPSES = 205, 213, 224, 257, 309
MOST_BYTES = 5e6


def test_a_collapse_behind_series_capacitors_sends_a_few_megabytes_at_most(program, tmp_path):
    """Exchanges must not saturate the links: an outage of 300 buses sends less than a dense equivalent of 900 would."""
    shutil.copy(PUBLIC_CASES / "case300.m", tmp_path / "case.m")
    rows = "".join(f"branch-{row},branch,{row}\n" for row in COLLAPSES)
    (tmp_path / "contingencies.csv").write_text(f"id,kind,element\n{rows}")
    options = "--areas", 5, "--replicas", 1, "--deadline", 300
    with Deployment(program, tmp_path, tmp_path, *options).running() as federation:
        publish(federation, 1)
        each = sum(replica.sent_bytes() for replica in federation.replicas) / len(COLLAPSES)
        promised(each <= MOST_BYTES, f"{each / 1e6:.1f} MB for each outage")


@in_namespaces
def test_a_load_in_kilowatts_is_traced_to_its_center_within_the_deadline(program, tmp_path):
    # The whole search for a solution takes over 150 of them.
    """Readings with no solution are refused as `diverged`, and their center is the suspect, however far away it is."""
    round_trip_s = 0.25
    study = synth(program, tmp_path, "--areas 3 --buses 150 --ties 12 --contingencies 10")
    federation = WideArea(program, study, tmp_path, "--replicas", 1)
    federation.set_apart(round_trip_s)
    with federation.running():
        federation.must_publish(1)
        mistyped, _ = with_load_in_kilowatts(federation.readings("area-2"))
        (federation.center_folder("area-2") / "snapshots/1.csv").write_bytes(mistyped)
        outcome = federation.decide(2)
        promised((outcome["reason"], outcome["suspect_areas"]) == ("diverged", ["area-2"]), outcome)


@in_namespaces
def test_a_snapshot_is_published_with_the_verdicts_that_there_was_time_for(program, tmp_path):
    # The search beyond the one nose of this case takes over 80 of them.
    """A search that takes more round trips than the deadline allows costs its own outage, and not the snapshot."""
    round_trip_s = 0.4
    shutil.copy(PUBLIC_CASES / "case39.m", tmp_path / "case.m")
    federation = WideArea(program, tmp_path, tmp_path, "--areas", 3, "--replicas", 1, "--contingencies", "all")

    def reasons(snapshot):
        outcome = federation.decide(snapshot)
        promised(outcome["state"] == "published", outcome)
        return {name: entry["reason"] for name, entry in Assessment(federation.replicas, snapshot).outages.items()}

    with federation.running():
        near = reasons(1)
        federation.set_apart(round_trip_s)
        far = reasons(2)
        hurried = {name for name, entry in Assessment(federation.replicas, 2).outages.items() if entry.get("hurried")}
        assert hurried >= {name for name in near if far[name] != near[name]}
        assert {far[name] for name in hurried} == {"undetermined"}
        assert federation.replicas[0].get("/v1/solutions/2")["solution"]["contingencies"]["hurried"] == len(hurried)
        shown = program.run("show", federation.replicas[0].folder).stdout
        assert "out of time" in shown and f"the deadline ended the search for {len(hurried)}" in shown
    changed = [(near[name], far[name]) for name in near if far[name] != near[name]]
    promised(("collapse", "undetermined") in changed and len(changed) < len(near) / 8, changed)
    promised(all(reason == "undetermined" for _, reason in changed), changed)


GROWTH = 10


def with_heavier_loads(readings):
    rows = [line.split(",") for line in readings.decode().splitlines()]
    for row in rows:
        if row[0] == "bus" and row[2] == "qd":
            row[3] = str(GROWTH * float(row[3]))
    return "".join(",".join(row) + "\n" for row in rows).encode()


@in_namespaces
def test_too_much_reactive_load_is_refused_as_diverged_within_the_deadline(program, tmp_path):
    """Readings that are only somewhat too heavy have no solution either, and their center should be told so."""
    round_trip_s = 0.3
    study = synth(program, tmp_path, "--areas 3 --buses 150 --ties 12 --contingencies 10")
    federation = WideArea(program, study, tmp_path, "--replicas", 1)
    federation.set_apart(round_trip_s)
    with federation.running():
        federation.must_publish(1)
        (federation.center_folder("area-2") / "snapshots/1.csv").write_bytes(
            with_heavier_loads(federation.readings("area-2"))
        )
        outcome = federation.decide(2)
        assert outcome["state"] == "incomplete", outcome
        promised(outcome["reason"] != "late", outcome)


@in_namespaces
def test_too_much_active_load_is_refused_as_diverged_within_the_deadline(program, tmp_path):
    # The cycle has room for 75 exchanges on any machine, and one attempt of Newton's method could take 80.
    """Newton's method wanders for long on these readings, and each of its steps needs the one before."""
    study = synth(program, tmp_path, "--areas 3 --buses 150 --ties 12 --contingencies 10")
    federation = WideArea(program, study, tmp_path, "--replicas", 1)
    federation.set_apart(0.4)
    with federation.running():
        federation.must_publish(1)
        rows = [line.split(",") for line in federation.readings("area-2").decode().splitlines()]
        heavier = [[*row[:3], str(3 * float(row[3]))] if row[0] == "bus" and row[2] == "pd" else row for row in rows]
        (federation.center_folder("area-2") / "snapshots/1.csv").write_text(
            "".join(",".join(row) + "\n" for row in heavier)
        )
        outcome = federation.decide(2)
        assert outcome["state"] == "incomplete", outcome
        promised(outcome["reason"] != "late", outcome)


@open_bug("lockstep-at-noses-fills-the-cycle")
@in_namespaces
def test_no_collapse_is_left_undetermined_on_a_long_link(program, tmp_path):
    # The cycle then has room for 75 exchanges on any machine, and the longest collapse takes about 100.
    """Collapses keep their verdicts between distant centers. 0.4.0 decides all of these in 11 s."""
    round_trip_s = 0.4
    federation = WideArea(program, PUBLIC_CASES / "case300.m", tmp_path, "--replicas", 1, "--areas", 2)
    federation.set_apart(round_trip_s)
    with federation.running():
        outcome = federation.decide(1)
        promised(outcome["state"] == "published", outcome)
        assessment = Assessment(federation.replicas, 1)
    undetermined = [name for name in assessment.outages if claims_nothing(assessment, name)]
    promised(not undetermined, f"{len(undetermined)} are undetermined: {undetermined}")
