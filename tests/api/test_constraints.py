"""One row for each element, and alarms that latch, in every view."""

import json
import shutil
import subprocess
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest
from constraining import (
    OUTAGES,
    SHIRE,
    acknowledge,
    alarm_of,
    barn,
    by_title,
    estimate,
    follow,
    homes,
    live,
    lose_the_far_center,
    reactive,
)
from scene import Scene, with_table, write_study
from steps import publish
from test_cautions import DANGERS, in_a_ring, in_the_valley
from test_named_models import TWO_STATIONS
from tiny import Bus, Line, Network

import tieline
from harness.case import REFERENCE
from harness.federation import split
from harness.replica import wait_until


@pytest.fixture
def shire(stage):
    return stage(SHIRE, OUTAGES, "--deadline", 3)


@pytest.fixture
def replicated(program, tmp_path):
    study = write_study(tmp_path / "study", SHIRE, OUTAGES)
    with split(program, study, tmp_path / "federation", "--deadline", 5).running() as federation:
        yield Scene(federation)


def test_present_violations_come_first_under_their_owners_labels(shire):
    shire.publish({2: ["load,1,p,150", "load,2,p,104"]})
    lane, south = shire.read(2, "constraints")["constraints"][:2]
    assert (lane["title"], lane["label"], lane["kv"], lane["place"]) == ("Lane", "Lane", 220, "Vale to Farm")
    assert (lane["level"], lane["outages"], lane["base_value"]) == ("now", 0, pytest.approx(104, abs=0.1))
    assert (south["title"], south["level"], south["outages"], south["center"]) == ("South", "after_outage", 1, "area-2")
    assert (south["base_value"], south["worst_value"]) == pytest.approx((75, 150), abs=0.1)
    assert (south["contingency_title"], south["worst_limit"], south["pocket"]) == ("North", 100, None)


def test_an_outage_is_called_by_the_labels_of_what_it_takes(stage):
    uuid = SHIRE["branch"][4].partition(",")[0]
    scene = stage(SHIRE, [f"{uuid},branch,{uuid}"])
    scene.publish()
    assert scene.read(2)["contingencies"][0]["title"] == "Lane"
    (risk,) = live(scene[2])["risks"]
    assert (risk["kind"], risk["count"]) == ("loss_here", 1)
    assert "Lane, with 20.0 MW" in risk["message"]
    for words in (("show",), ("show", "--contingencies"), ("show", "--contingency", "Lane"), ("causes",)):
        said = scene.command(words[0], 2, *words[1:]).stdout
        assert ("Lane" in said, uuid in said) == (True, False), said


def test_the_command_folds_a_pocket_and_acknowledges_it_whole(shire):
    shire.publish(reactive(300))
    town, suburb = (by_title(live(shire[2]))[title] for title in ("Town", "Suburb"))
    assert town["pocket"] == suburb["pocket"] is not None
    assert (town["base_limit"], town["worst_limit"], town["unit"]) == (0.95, 0.95, "pu")
    (line,) = (each for each in shire.command("constraints", 2).stdout.splitlines() if "UNACKNOWLEDGED" in each)
    assert "and 1 more" in line and town["pocket"] in line
    assert shire.command("constraints", 2, "--unfold").stdout.count("UNACKNOWLEDGED") == 2
    assert shire.command("acknowledge", 2, town["pocket"], "--snapshot", 1, "--note", "Reactor").returncode == 0
    assert {(row["alarm"], row["note"]) for row in live(shire[2])["constraints"]} == {("acknowledged", "Reactor")}


def test_a_row_has_the_units_of_its_limits(program, tmp_path):
    (tmp_path / "case.csv").write_text(TWO_STATIONS.replace("South line,400", "T3 low,400"))
    with split(program, tmp_path / "case.csv", tmp_path / "federation", "--replicas", 1).running() as federation:
        scene = Scene(federation)
        scene.publish()
        found = max(scene.read(1)["violations"], key=lambda each: each["value"] / each["limit"])
        row = next(each for each in live(scene[1])["constraints"] if each["element"] == found["element"])
        assert (row["worst_value"], row["worst_limit"], row["worst_unit"]) == (found["value"], found["limit"], "A")


def test_what_is_violated_only_once_settled_has_a_row_and_an_alarm(stage):
    valley = in_the_valley(stage)
    valley.publish(DANGERS["settled_violation"].rows)
    old = by_title(live(valley[2]))["Old"]
    assert (old["level"], old["stage"], old["alarm"], old["outages"]) == (
        "after_outage",
        "settled",
        "unacknowledged",
        1,
    )
    assert "North, once settled" in valley.command("constraints", 2).stdout
    assert valley.read(2, "constraints?stage=instant")["levels"]["after_outage"] == 0


def test_a_violation_that_nobody_has_read_stays_until_it_is_acknowledged(shire):
    for mw in (50, 130, 50, 60):
        shire.publish(barn(mw))
    lane = by_title(live(shire[2]))["Lane"]
    assert (lane["alarm"], lane["raised_in"], round(lane["peak_now"]["value"])) == ("returned", 2, 130)
    assert lane["base_value"] == pytest.approx(60, abs=0.1)
    assert [acknowledge_by_id(shire, lane).status for _ in range(2)] == [200, 200], "a repeat is harmless"
    assert live(shire[2])["constraints"] == []


def acknowledge_by_id(scene, row, replica=None, **more):
    body = json.dumps({"snapshot": scene.last} | more).encode()
    return (replica or scene[2]).call("PUT", f"/v1/constraints/{row['id']}/acknowledgement", body)


def test_noise_around_a_limit_raises_one_alarm(shire):
    follow(shire, [(100.3, "unacknowledged"), (99.7, "returned"), (100.4, "unacknowledged")])
    acknowledge(shire)
    follow(shire, [(98.5, "acknowledged"), (104, "acknowledged"), (99, "acknowledged"), (97.5, None)])
    assert live(shire[2])["alarms"]["raised"] == 1


def test_the_deadband_also_holds_for_a_voltage_after_an_outage(shire):
    """A solution stores nothing of such a voltage while it is within its limit."""
    follow(shire, [(232, "unacknowledged")], reactive, "Town")
    assert by_title(live(shire[2]))["Town"]["worst_value"] == pytest.approx(0.949, abs=0.001)
    acknowledge(shire, "Town")
    follow(shire, [(218, "acknowledged"), (232, "acknowledged"), (190, None)], reactive, "Town")


def test_an_acknowledged_alarm_is_raised_again_when_it_gets_much_worse_or_becomes_now(shire):
    follow(shire, [(190, "unacknowledged")], homes, "South")
    acknowledge(shire, "South")
    follow(shire, [(194, "acknowledged"), (197, "unacknowledged")], homes, "South")
    acknowledge(shire, "South")
    follow(shire, [(201, "unacknowledged")], homes, "South")
    acknowledge(shire, "South")
    follow(shire, [(199, "acknowledged"), (201, "acknowledged")], homes, "South")
    follow(shire, [(190, "acknowledged"), (201, "unacknowledged")], homes, "South")


def test_a_late_acknowledgement_covers_only_what_was_seen(shire):
    follow(shire, [(101, "unacknowledged"), (104, "unacknowledged"), (105, "unacknowledged")])
    assert acknowledge(shire, snapshot=2).status == 200
    follow(shire, [(108, "acknowledged"), (109.5, "unacknowledged"), (101, "unacknowledged")])
    assert [acknowledge(shire, snapshot=seen).status for seen in (4, 7)] == [409, 409]
    assert alarm_of(shire) == "unacknowledged"


def test_no_alarm_returns_while_an_outage_that_violated_it_has_no_solution(shire):
    follow(shire, [(150, "unacknowledged")], homes, "South")
    for alarm in ("unacknowledged", "acknowledged"):
        shire.publish(homes(3000, "branch,South,rate_a,100000"))
        south = by_title(live(shire[2]))["South"]
        assert (south["alarm"], south["why"], south["level"]) == (alarm, "no_solution", "warning")
        acknowledge(shire, "South")
    assert "NOT KNOWN to be within its limits" in shire.command("constraints", 2).stdout
    follow(shire, [(40, None)], homes, "South")


def test_no_alarm_returns_while_its_bus_is_dark(shire):
    follow(shire, [(600, "unacknowledged")], reactive, "Suburb")
    shire.publish({2: ["branch,Street,status,0"]})
    rows = by_title(live(shire[2]))
    assert [(rows[name]["alarm"], rows[name]["why"]) for name in ("Town", "Suburb")] == [
        ("returned", None),
        ("unacknowledged", "not_solved_here"),
    ]


def test_no_alarm_ends_while_the_outage_that_violated_it_would_black_it_out(shire):
    follow(shire, [(300, "unacknowledged")], reactive, "Town")
    acknowledge(shire, "Town")
    shire.publish({2: ["branch,South,status,0"]})
    town = by_title(live(shire[2]))["Town"]
    assert (town["alarm"], town["why"]) == ("acknowledged", "darkens_buses")
    follow(shire, [(0, None)], reactive, "Town")


def test_an_outage_that_has_always_darkened_buses_holds_no_alarm(stage):
    scene = stage(SHIRE, ["Both,branch,North", "Both,branch,Street"])
    follow(scene, [(150, "unacknowledged"), (40, "returned")], homes, "South")


def test_a_branch_that_is_blacked_out_has_not_returned_and_is_raised_again_when_it_is_back(shire):
    overloaded = {2: ["branch,Street,rate_a,1", "bus,Suburb,pd,2"]}
    shire.publish(overloaded)
    acknowledge(shire, "Street")
    shire.publish({2: [*overloaded[2], "branch,North,status,0", "branch,South,status,0"]})
    street = by_title(live(shire[2]))["Street"]
    assert (street["alarm"], street["why"], street["base_value"]) == ("acknowledged", "not_solved_here", None)
    shire.publish(overloaded)
    assert alarm_of(shire, "Street") == "unacknowledged"


def test_an_alarm_whose_outage_or_limit_is_removed_says_so_and_can_end(shire):
    shire.publish({2: ["load,1,p,150", "load,2,p,110"]})
    shire.revise(2, outages=["Street,branch,Street"])
    shire.publish({2: ["load,1,p,150", "load,2,p,110", "branch,4,rate_a,0"]})
    rows = by_title(live(shire[2]))
    assert [rows[title]["why"] for title in ("South", "Lane")] == ["outage_removed", "limit_removed"]
    assert "Within its limits again" not in shire.command("constraints", 2).stdout
    assert shire.command("acknowledge", 2, "--all", "--snapshot", 2).returncode == 0
    assert live(shire[2])["constraints"] == []


def test_an_alarm_follows_its_element_into_another_model_and_outlasts_it(stage):
    lines = [Line(rate_c=500), Line(2, 3, rate_c=40), Line(2, 4, rate_c=40)]
    scene = stage(Network([Bus(1, REFERENCE), Bus(2), Bus(2, pd=50), Bus(2)], lines=lines), [])
    scene.publish()
    (before,) = live(scene[2])["constraints"]
    acknowledge_by_id(scene, before, note="Known")

    def swap_the_rows(model):
        rows = model.splitlines()
        first = rows.index("mpc.branch = [") + 1
        rows[first : first + 2] = rows[first + 1], rows[first]
        return "\n".join(rows).replace("mpc.branch_element", "mpc.unused") + "\n"

    scene.revise(2, swap_the_rows)
    scene.publish()
    (after,) = live(scene[2])["constraints"]
    assert after["element"] != before["element"]
    assert (after["id"], after["since"], after["note"]) == (before["id"], before["since"], "Known")


def test_the_alarm_of_an_element_that_has_left_the_model_awaits_its_acknowledgement(shire):
    follow(shire, [(150, "unacknowledged")], homes, "South")
    others = ["North,Vale,Town,0.02", "Street,Town,Suburb,0.001", "Lane,Vale,Farm,0.001"]
    shire.revise(2, with_table("branch", ["name,from_bus,to_bus,x_pu", *others]), ["North,branch,North"])
    shire.publish()
    south = by_title(live(shire[2]))["South"]
    assert (south["alarm"], south["element"], south["base_value"]) == ("returned", None, None)
    acknowledge(shire, "South")
    assert alarm_of(shire, "South") is None


def test_a_flawed_acknowledgement_changes_nothing(shire):
    follow(shire, [(110, "unacknowledged")])
    path = f"/v1/constraints/{live(shire[2])['constraints'][0]['id']}/acknowledgement"
    flaws = [{"snapshot": 1.5}, {"note": 3}, {"notes": ""}, {"note": "x" * 1001}, {"constraints": []}]
    for body in ("", "[]", "{}", *(json.dumps({"snapshot": 1} | flaw) for flaw in flaws)):
        assert shire[2].call("PUT", path, body.encode()).status == 400, body
    assert alarm_of(shire) == "unacknowledged"


def test_an_acknowledgement_needs_the_submit_token_and_is_audited(shire):
    follow(shire, [(110, "unacknowledged")])
    (lane,) = live(shire[2])["constraints"]
    reader = replace(shire[2], token=(shire.folder(2) / "keys/read.token").read_text().strip())
    assert acknowledge_by_id(shire, lane, reader).status == 403
    assert acknowledge_by_id(shire, {"id": "0" * 16}).status == 404
    assert acknowledge_by_id(shire, lane).status == 200
    entries = shire[2].get("/v1/audit?subject=constraints")["entries"]
    assert [(entry["status"], lane["id"] in entry["call"]) for entry in entries] == [
        (200, True),
        (404, False),
        (403, True),
    ]


def test_an_estimate_raises_alarms_in_every_view_and_ends_none(shire):
    follow(shire, [(50, None)])
    before = shire.metrics(2)
    lose_the_far_center(shire)
    estimate(shire, barn(120))
    answer = live(shire[2])
    assert (answer["source"], answer["absent"], alarm_of(shire)) == ("estimate", ["area-3"], "unacknowledged")
    assert shire[2].get("/v1/solutions/latest")["solution"]["snapshot"] == 1
    assert "an ESTIMATE of snapshot 2, without area-3" in shire.command("constraints", 2).stdout
    assert "A NEWER ESTIMATE" in shire.command("alarms", 2).stdout

    metrics = shire.metrics(2)
    assert metrics['tieline_constraints{level="now",source="estimate"}'] == 1
    assert metrics['tieline_constraints_absent{absent="area-3"}'] == 1
    assert metrics['tieline_constraint_alarms{alarm="unacknowledged"}'] == 1
    of_solutions = [
        name for name in before if name.startswith(("tieline_violations", "tieline_worst", "tieline_alarms"))
    ]
    assert [metrics[name] for name in of_solutions] == [before[name] for name in of_solutions]

    with shire.client(2) as client:
        event = next(client.estimates())
        assert (event.snapshot, event.absent, event.now, event.raised) == (2, ("area-3",), 1, 1)
        assert client.constraints().source == "estimate"
    assert shire[2].outcome(2)["state"] == "incomplete", "so that its refusal is not the first line"
    watch = [shire.federation.program.path, "watch", shire.folder(2), "--estimates"]
    with subprocess.Popen(watch, stdout=subprocess.PIPE, text=True) as watcher:
        line = watcher.stdout.readline()
        watcher.kill()
    assert line.startswith("ESTIMATE of snapshot 2 without area-3")

    estimate(shire, barn(50))
    assert (alarm_of(shire), by_title(live(shire[2]))["Lane"]["why"]) == ("unacknowledged", "not_solved_since")
    assert "Within its limits again" not in shire.command("constraints", 2).stdout
    acknowledge(shire)
    assert alarm_of(shire) == "acknowledged"
    with shire.client(2) as client:
        events = client.events(0)
        assert [next(events).snapshot for _ in range(3)] == [1, 2, 3], "those who did not ask get only outcomes"
    shire.federation.restart([shire[3]])
    follow(shire, [(50, None)])


def test_an_estimate_does_not_await_the_deadline_if_its_center_is_down_but_does_if_it_is_only_late(stage):
    scene = stage(SHIRE, OUTAGES, "--deadline", 600, "--cycle", 600)
    scene.publish(barn(50))
    scene.last += 1
    for center in (1, 2):
        scene.submit(center, barn(120).get(center, ()))
    wait_until(
        lambda: [each for each in scene[2].get("/v1/studies")["studies"] if each["state"] == "done"], "estimated"
    )
    assert live(scene[2])["snapshot"] == 1
    lose_the_far_center(scene)
    wait_until(lambda: alarm_of(scene) == "unacknowledged", "the estimate has raised it")
    scene.federation.restart([scene[3]])
    scene.submit(3)
    assert scene[2].outcome(2)["state"] == "published"
    answer = live(scene[2])
    assert (answer["source"], answer["snapshot"], answer["alarms"]["raised"]) == ("solution", 2, 1)


def test_who_saw_an_estimate_does_not_acknowledge_what_its_snapshots_solution_raised(stage):
    scene = stage(SHIRE, OUTAGES, "--deadline", 600, "--cycle", 600)
    scene.publish()
    lose_the_far_center(scene)
    estimate(scene, {2: ["branch,Tie 3,rate_a,9.8"]})
    seen = live(scene[2])
    assert alarm_of(scene, "Tie 3") == "unacknowledged"
    scene.federation.restart([scene[3]])
    scene.submit(3, ["load,3,p,18"])
    assert scene[2].outcome(2)["state"] == "published"
    assert [acknowledge(scene, "Tie 3", **more).status for more in ({}, {"study": seen["study"]})] == [409, 409]
    assert scene.command("acknowledge", 2, "--all", "--snapshot", 2, "--solved").returncode == 0
    assert alarm_of(scene, "Tie 3") == "acknowledged"


def test_every_replica_has_the_same_alarms_after_all_have_restarted_and_one_has_lost_its_disk(replicated):
    federation, replicas = replicated.federation, replicated.federation.centers["area-2"]
    follow(replicated, [(150, "unacknowledged")], homes, "South")
    acknowledge_by_id(replicated, by_title(live(replicas[0]))["South"], replicas[1], note="Known")
    lose_the_far_center(replicated)
    estimate(replicated, {2: ["load,1,p,150", "load,2,p,120"]})
    lists = [live(replica)["constraints"] for replica in replicas]
    assert lists[0] == lists[1] == lists[2]
    for replica in replicas:
        federation.kill(replica)
    shutil.rmtree(replicated.folder(2) / "data/replica-1")
    federation.restart([*replicas, *federation.centers["area-3"]])
    for replica in replicas:
        rows = by_title(live(replica))
        assert (rows["South"]["alarm"], rows["South"]["note"]) == ("acknowledged", "Known")
        assert (rows["Lane"]["alarm"], rows["Lane"]["only_estimated"]) == ("unacknowledged", True)


def test_a_replica_without_its_siblings_confirms_no_acknowledgement(replicated):
    follow(replicated, [(110, "unacknowledged")])
    (lane,) = live(replicated[2])["constraints"]
    for sibling in replicated.federation.centers["area-2"][1:]:
        replicated.federation.kill(sibling)
    assert acknowledge_by_id(replicated, lane).status == 503
    assert replicated[2].call("GET", "/v1/constraints").status == 503
    stale = replicated[2].get("/v1/constraints?allow_stale=true")
    assert (stale["possibly_stale"], stale["constraints"]) == (True, [lane])


def test_a_handover_tells_what_was_raised_for_how_long_and_who_acknowledged_it(shire):
    start = datetime.now(UTC).replace(microsecond=0) - timedelta(minutes=5)
    with tieline.Client.from_folder(shire.folder(2), "admin") as admin:
        anna = tieline.Client(shire[2].url, admin.add_token("anna", "submit"))
    with anna:
        for minute, mw in enumerate([110, 112, 50, 120]):
            shire.publish(barn(mw), measured_at=f"{start + timedelta(minutes=minute):%Y-%m-%dT%H:%M:%SZ}")
            if minute == 0:
                seen = anna.constraints()
                answer = anna.acknowledge([*seen.rows.index, "0" * 16], snapshot=seen.snapshot, note="Called\x1b[2J")
                assert (len(answer.acknowledged), answer.without_alarm) == (1, ("0" * 16,))
        handover = anna.handover(start)
        later = anna.handover(datetime.now(UTC))
    assert handover.alarms[["title", "alarm", "duration_s"]].values.tolist() == [
        ["Lane", "ended", 120],
        ["Lane", "unacknowledged", 0],
    ]
    assert handover.acknowledgements[["by", "note", "since"]].values.tolist() == [["anna", "Called\x1b[2J", start]]
    assert later.alarms["alarm"].tolist() == ["unacknowledged"]
    printed = shire.command("constraints", 2, "--since", start.isoformat()).stdout
    assert "anna at" in printed and ": Called?[2J" in printed and "112.0% of 100 MVA" in printed


def test_a_handover_has_the_alarms_that_have_left_the_book(stage):
    feeders = range(3, 123)
    lines = [Line(x=0.001), *(Line(2, bus, rate_c=1) for bus in feeders)]
    scene = stage(Network([Bus(1, REFERENCE), Bus(2), *(Bus(2) for _ in feeders)], lines=lines), [])
    start = datetime.now(UTC)
    for turn in range(2):
        scene.publish({2: [f"bus,{bus},pd,2" for bus in feeders]})
        assert scene.command("acknowledge", 2, "--all", "--snapshot", scene.last, "--note", turn).returncode == 0
        scene.publish()
        assert live(scene[2])["constraints"] == []
    scene.federation.restart([scene[2]])
    with scene.client(2) as client:
        assert client.handover(start).acknowledgements["note"].value_counts().to_dict() == {"0": 120, "1": 120}


@pytest.mark.parametrize("percent", [90, 70])
def test_a_branch_has_a_warning_from_the_centers_own_level(start, percent):
    def set_the_level(folder):
        file = folder / "centers/area-2/replica-0.toml"
        file.write_text(f"warning_percent = {percent}\n" * (percent != 90) + file.read_text())

    network = SimpleNamespace(write=lambda folder: write_study(folder, SHIRE, OUTAGES))
    scene = Scene(start(network, "--replicas", 1, edit=set_the_level))
    scene.publish({2: [f"load,1,p,{percent - 1}", f"load,2,p,{percent - 1}"]})
    assert live(scene[2])["constraints"] == []
    scene.publish({2: [f"load,1,p,{percent + 2}", f"load,2,p,{percent + 1}"]})
    south, lane = live(scene[2])["constraints"]
    assert (south["level"], south["alarm"], south["outages"], south["contingency_title"]) == (
        "warning",
        None,
        0,
        "North",
    )
    assert (south["worst_value"], lane["base_value"]) == pytest.approx((percent + 2, percent + 1), abs=0.1)
    assert lane["contingency"] is None, "no outage makes it worse"
    assert (scene.read(2)["violations"], live(scene[1])["warning_percent"]) == ([], 90)


def test_a_tie_that_is_near_its_limit_is_not_told_to_others_as_overloaded(shire):
    shire.publish({center: ["branch,Tie 2,rate_a,75"] for center in (1, 2)})
    for center in (1, 2):
        (tie,) = live(shire[center])["constraints"]
        assert (tie["level"], round(tie["worst_value"])) == ("warning", 70)
    assert [outage["overloaded_ties"] for outage in shire.read(3, "contingencies")["contingencies"]] == [[], []]


def test_every_flow_near_a_limit_has_the_row_that_the_states_after_all_outages_give(program, study, tmp_path):
    with split(program, study, tmp_path, "--replicas", 1).running() as federation:
        solved = [outage["key"] for outage in publish(federation, 1).outages.values() if outage["status"] == "solved"]
        warned = 0
        for replica in federation.replicas:

            def loadings(query, replica=replica):
                area = replica.get(f"/v1/solutions/1/area?lists=branches,ties{query}")
                return {line["element"]: line for line in area["branches"] + area["ties"] if line["limit"]}

            rows = {row["element"]: row for row in live(replica)["constraints"] if row["kind"] == "flow"}
            before, highest = loadings(""), {}
            for key in solved:
                for element, line in loadings(f"&contingency={key}").items():
                    base = before[element]["loading_percent"] * before[element]["limit"] / line["limit"]
                    if line["loading_percent"] > max(90.5, base + 2.5):
                        highest[element] = max(highest.get(element, 0), line["loading_percent"])
            for element, percent in highest.items():
                assert 100 * rows[element]["worst_value"] / rows[element]["worst_limit"] == pytest.approx(
                    percent, abs=0.1
                )
                warned += rows[element]["level"] == "warning"
        assert warned > 0


def test_violations_that_are_too_many_to_list_still_have_their_rows_and_alarms(stage):
    ring = in_a_ring(stage)
    ring.publish()
    rows = [row for row in live(ring[2])["constraints"] if row["level"] == "after_outage"]
    assert len(rows) == 1500
    assert {(row["outages"], row["alarm"]) for row in rows} == {(None, "unacknowledged")}
