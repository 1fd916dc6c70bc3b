"""Advisory studies of random networks, against the published solutions of the same readings."""

import re
import shutil
import subprocess
from collections import Counter
from contextlib import contextmanager

import pytest
from open_bugs import open_bug, promised
from studying import HEADER, done, violations, with_rows
from verdicts import PUBLIC_CASES

from harness.case import write_outages
from harness.federation import split

SEEDS = range(1, 41)


@contextmanager
def running(program, folder, seed, slack):
    subprocess.run([program.path.with_name("solve_study"), "--random", str(seed), "1", "--write", folder], check=True)
    options = ("--replicas", 1, "--slack", slack, "--contingencies", "all")
    with split(program, folder / str(seed), folder / f"federation-{seed}", *options).running() as federation:
        yield federation


def verdicts_and_losses(replica, path):
    """Of every center's outages: why it has no solution, or else the load that it loses here."""
    lost_mw = {loss["contingency"]: round(loss["lost_load_mw"], 3) for loss in replica.get(f"{path}/area")["losses"]}
    outages = replica.get(f"{path}/contingencies")["contingencies"]
    return {outage["key"]: outage["reason"] or lost_mw.get(outage["key"], 0) for outage in outages}


def estimates(federation, solved):
    """Of snapshot 1, with each other center absent. `solved` counts whether the solved outages are undetermined."""
    replica, *others = federation.replicas
    known = verdicts_and_losses(replica, "/v1/solutions/1")
    for absent in others:
        state = done(replica, snapshot=1, absent=[absent.center])
        for key, told in verdicts_and_losses(replica, f"/v1/studies/{state['study']}").items():
            assert told in (known[key], "undetermined"), (federation.folder, absent.center, key)
            solved[told == "undetermined"] += not isinstance(known[key], str)
        yield state


def expect_same_ties(replica, state):
    for name in ("from_center", "energised", "base_limit_mva", "outage_limit_mva"):
        published = replica.get("/v1/solutions/1")["solution"]["ties"]
        assert [tie[name] for tie in state["ties"]] == [tie[name] for tie in published]
    estimated, true = (
        [tie["p_mw"] for tie in replica.get(f"/v1/{path}/area")["ties"]]
        for path in (f"studies/{state['study']}", "solutions/1")
    )
    promised(estimated == pytest.approx(true, abs=0.1), f"the ties have {estimated} MW for {true}")


@pytest.mark.parametrize("slack", ["shared", "reference"])
def test_an_estimate_of_a_published_snapshot_contradicts_nothing_and_withholds_little(program, tmp_path, slack):
    solved = Counter()
    for seed in SEEDS:
        with running(program, tmp_path, seed, slack) as federation:
            if federation.publish(1, federation.snapshot_files(1), federation.replicas).solution:
                for state in estimates(federation, solved):
                    expect_same_ties(federation.replicas[0], state)
    assert solved.total() > 2000
    assert solved[True] <= 0.01 * solved.total()


@pytest.mark.parametrize(
    "seed",
    [79, 1119, 1221, 20107],
    ids=[
        "a tie to a dead bus",
        "capacitors that hide the base case",
        "ties that are series capacitors",
        "a second state",
    ],
)
def test_the_base_case_is_kept(program, tmp_path, seed):
    with running(program, tmp_path, seed, "shared") as federation:
        federation.publish(1, federation.snapshot_files(1), federation.replicas)
        for state in estimates(federation, Counter()):
            expect_same_ties(federation.replicas[0], state)


@pytest.mark.parametrize(
    ("seed", "factor"),
    [
        pytest.param(6, 1.02, id="a series capacitor"),
        pytest.param(62, 1.02, id="a capacitor near resonance"),
        pytest.param(27, 1.02, id="the slack passes to the absent center"),
        pytest.param(75, 1.02, id="a plant leaves its reactive limit"),
        pytest.param(108, 2, id="the stand-in moves far"),
        pytest.param(2000, 1.3, id="the asker's load decides another center's split"),
    ],
)
def test_nothing_is_invented_when_the_last_solution_had_other_loads(program, tmp_path, seed, factor):
    with running(program, tmp_path, seed, "reference") as federation:
        files, asker = federation.snapshot_files(1), federation.replicas[0].center
        more = re.sub(r"(?<=,pd,)\S+", lambda load: str(factor * float(load[0])), files[asker].decode())
        for snapshot, readings in enumerate((files | {asker: more.encode()}, files), 1):
            assert federation.publish(snapshot, readings, federation.replicas).solution
        assert list(estimates(federation, Counter()))


def test_a_collapse_that_a_heavier_transfer_through_the_absent_area_causes_is_not_missed(program, tmp_path):
    with running(program, tmp_path, 7300021, "reference") as federation:
        files, asker = federation.snapshot_files(1), federation.replicas[0]
        more = re.sub(r"(?<=,[pq]d,)\S+", lambda load: str(2 * float(load[0])), files[asker.center].decode())
        for snapshot, readings in enumerate((files | {asker.center: more.encode()}, files), 1):
            assert federation.publish(snapshot, readings, federation.replicas).solution
        known = verdicts_and_losses(asker, "/v1/solutions/1")
        study = f"/v1/studies/{done(asker, snapshot=1, absent=['area-2'])['study']}"
        told = verdicts_and_losses(asker, study)
        true, found = (violations(asker.get(f"{path}/area")) for path in ("/v1/solutions/1", study))
    missed = [key for key, verdict in told.items() if known[key] == "collapse" and not isinstance(verdict, str)]
    promised(not missed, f"{len(missed)} collapses are estimated")
    in_doubt = {each for each in true if told.get(each[0]) == "undetermined"}
    assert len(in_doubt & found.keys()) > len(in_doubt) / 2 > 10, "an outage in doubt keeps its violations"


def test_a_collapse_is_not_missed_where_the_last_solution_shows_the_stand_in_to_be_too_firm(program, tmp_path):
    with running(program, tmp_path, 7300017, "reference") as federation:
        files, asker = federation.snapshot_files(1), federation.replicas[0]
        more = re.sub(r"(?<=,[pq]d,)\S+", lambda load: str(1.3 * float(load[0])), files[asker.center].decode())
        for snapshot, readings in enumerate((files | {asker.center: more.encode()}, files), 1):
            assert federation.publish(snapshot, readings, federation.replicas).solution
        assert "collapse" in verdicts_and_losses(asker, "/v1/solutions/1").values()
        for state in estimates(federation, Counter()):
            assert "NOT SHOWN TO BE SECURE" in state["scope"]


def test_a_collapse_that_the_asker_has_cured_is_not_kept(program, tmp_path):
    with running(program, tmp_path, 5029, "reference") as federation:
        files, asker = federation.snapshot_files(1), federation.replicas[0].center
        without_unit = files | {asker: with_rows(files[asker], HEADER + "gen,15,status,0")}
        for snapshot, readings in enumerate((files, without_unit), 1):
            assert federation.publish(snapshot, readings, federation.replicas).solution
        assert list(estimates(federation, Counter()))


@open_bug("estimate-lists-false-violations")
def test_an_estimate_lists_no_violation_that_the_solution_lacks(program, tmp_path):
    with running(program, tmp_path, 7300021, "reference") as federation:
        files, asker = federation.snapshot_files(1), federation.replicas[0]
        more = re.sub(r"(?<=,[pq]d,)\S+", lambda load: str(2 * float(load[0])), files[asker.center].decode())
        for snapshot, readings in enumerate((files | {asker.center: more.encode()}, files), 1):
            assert federation.publish(snapshot, readings, federation.replicas).solution
        study = f"/v1/studies/{done(asker, snapshot=1, absent=['area-2'])['study']}"
        true, found = (violations(asker.get(f"{path}/area")) for path in ("/v1/solutions/1", study))
        known = verdicts_and_losses(asker, "/v1/solutions/1")
    false = [each for each in found.keys() - true.keys() if not isinstance(known.get(each[0]), str)]
    promised(not false, f"{len(false)} of {len(found)} violations are false")


@open_bug("estimate-withholds-most-outages")
def test_an_estimate_withholds_few_outages_after_a_small_rise_of_load(program, tmp_path):
    shutil.copy(PUBLIC_CASES / "case300.m", tmp_path / "case.m")
    write_outages({f"line-{row}": [("branch", row)] for row in range(1, 400, 2)}, tmp_path / "contingencies.csv")
    with split(program, tmp_path, tmp_path / "federation", "--replicas", 1, "--areas", 3).running() as federation:
        files, asker = federation.snapshot_files(1), federation.replicas[0]
        more = {
            center: re.sub(r"(?<=,[pq]d,)\S+", lambda load: str(1.04 * float(load[0])), file.decode()).encode()
            for center, file in files.items()
        }
        for snapshot, readings in enumerate((more, files), 1):
            assert federation.publish(snapshot, readings, federation.replicas).solution
        known = verdicts_and_losses(asker, "/v1/solutions/1")
        told = verdicts_and_losses(asker, f"/v1/studies/{done(asker, snapshot=1, absent=['area-2'])['study']}")
    withheld = [key for key, verdict in told.items() if verdict == "undetermined" and not isinstance(known[key], str)]
    promised(len(withheld) < 0.1 * len(told), f"{len(withheld)} of {len(told)} outages are withheld")
