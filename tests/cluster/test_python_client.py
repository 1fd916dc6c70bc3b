"""The Python client against real replicas, and as pip installs it."""

import io
import os
import shutil
import signal
import subprocess
import sys
from contextlib import nullcontext
from datetime import UTC, datetime
from itertools import islice
from pathlib import Path

import pandas as pd
import pytest
from canned import replica_answering

import tieline
from harness.federation import split
from harness.replica import wait_until
from tieline.frames import snapshot_text

ROOT = Path(__file__).parents[2]


@pytest.fixture(scope="module")
def federation(program, study, tmp_path_factory):
    with split(program, study, tmp_path_factory.mktemp("federation")).running() as started:
        yield started


@pytest.fixture
def clients(federation):
    made = {folder: tieline.Client.from_folder(folder) for folder in sorted(federation.folder.glob("centers/*"))}
    yield made
    for client in made.values():
        client.close()


def first(clients):
    return next(iter(clients.values()))


def unused_id(clients):
    return first(clients).status()["position"] * 100


def publish(clients, snapshot):
    measured_at = datetime.now(UTC)
    for folder, client in clients.items():
        client.submit(snapshot, folder / "snapshots/1.csv", measured_at=measured_at)
    assert first(clients).wait(snapshot).published
    return measured_at


def test_tables_are_the_apis_answers(federation, clients):
    snapshot, client, replica = unused_id(clients), first(clients), federation.replicas[0]
    measured_at = publish(clients, snapshot)
    solution = client.solution()
    assert (solution.snapshot, solution.contingency_counts["total"]) == (snapshot, len(client.contingencies()))
    assert abs(solution.measured_at - measured_at).total_seconds() < 0.001
    ties = pd.DataFrame(replica.get("/v1/solutions/latest")["solution"]["ties"])
    pd.testing.assert_frame_equal(solution.ties.reset_index(), ties, check_exact=True)
    outage = replica.get("/v1/solutions/latest/area")["contingencies"][0]
    for name, query in ((None, ""), (outage["id"], f"contingency={outage['key']}")):
        area, answer = client.area(contingency=name), replica.get(f"/v1/solutions/latest/area?{query}")
        for kind in ("generators", "branches", "ties"):
            frame = getattr(area, kind).reset_index().astype(object)
            assert frame.where(frame.notna(), None).to_dict("records") == answer[kind]
        assert (area.slack_mw, area.unrated_branches) == (answer["slack_mw"], answer["unrated_branches"])
        assert area.buses["vm_pu"].fillna(0).tolist() == [bus["vm_pu"] or 0 for bus in answer["buses"]]
        assert area.violations["value"].tolist() == [violation["value"] for violation in answer["violations"]]


def test_a_dataframe_is_the_same_submission_as_its_file(clients):
    snapshot, folder, client = unused_id(clients), next(iter(clients)), first(clients)
    measured_at = publish(clients, snapshot)
    readings = pd.read_csv(folder / "snapshots/1.csv", float_precision="round_trip")
    client.submit(snapshot, readings.rename(columns=str.upper).iloc[::-1, ::-1], measured_at=measured_at)
    saved = io.StringIO(readings.to_csv(lineterminator=",\n"))
    client.submit(snapshot, pd.read_csv(saved, float_precision="round_trip").reset_index(), measured_at=measured_at)
    with pytest.raises(tieline.Refused, match="the column 'unnamed: 4'"):
        client.submit(snapshot, readings.assign(**{"Unnamed: 4": 25}), measured_at=measured_at)
    readings.loc[0, "value"] += 1
    with pytest.raises(tieline.Refused) as refusal:
        client.submit(snapshot, readings, measured_at=measured_at)
    assert refusal.value.error == "conflict"
    with pytest.raises(tieline.Refused, match="the column 'unit'"):
        client.submit(snapshot + 1, readings.assign(unit="kW"), measured_at=measured_at)
    readings.loc[0, "value"] = None
    with pytest.raises(tieline.Refused, match="value"):
        client.submit(snapshot + 1, readings, measured_at=measured_at)


def test_a_dataframes_text_is_judged_as_a_files_is(clients):
    snapshot, folder, client = unused_id(clients), next(iter(clients)), first(clients)
    measured_at = publish(clients, snapshot)
    readings = pd.read_csv(folder / "snapshots/1.csv", dtype=str)
    client.submit(snapshot, readings, measured_at=measured_at)
    for row, cause in [
        (["branch", "1.000", "status", "0"], "not a plain whole number"),
        (["branch", "1E+01", "status", "0"], "not a plain whole number"),
        (["end", "7", "status", "0"], "end"),
    ]:
        flawed = pd.concat([pd.DataFrame([row], columns=readings.columns), readings])
        with pytest.raises(tieline.Refused, match=cause):
            client.submit(snapshot, flawed, measured_at=measured_at)


@pytest.mark.parametrize("options", [{}, {"dtype": str}, {"dtype": "category"}, {"keep_default_na": False}])
@pytest.mark.parametrize(
    ("header", "rows", "is_split"),
    [
        ("element,field,value", ["7,pd,233.8", "39,pd,1,104.00"], True),
        ("element,field,value", ["7,pd,233.8,checked", "39,pd,-1,000"], True),
        ("element,field,value", ["7,pd,233.8,17", "8,pd,5.5", "39,pd,1,050.5"], True),
        ("element,field,value", ["7,pd,233,8", "39,pd,1104"], True),
        ("element,field,value", ["7,pd,233,8", "39,pd,1104,25"], True),
        ("element,field,value", ["7,pd,233,8000", "4,status,1,0000"], True),
        ("element,field,value", ["7,pd,233.8,checked", "39,pd,1,104.5 ", "8,pd,5.5"], True),
        ("element,field,value", ["7,pd,233.8,207", "39,pd,1,104.5"], True),
        ("field,element,value", ["pd,7,233.8", "pd,1,039,12.5"], True),
        ("element,field,value", ["7,pd,233.8,207", "39,pd,1,104.00"], True),
        ("element,field,value", ["7,pd,233.8,5", "39,pd,1104,5"], False),
        ("element,field,value", ["7,pd,233.8", "39,pd,1104,239", "4,status,1,204", "8,pd,12,B8"], False),
    ],
)
def test_a_number_that_a_comma_has_split_is_not_taken_from_a_dataframe(header, rows, is_split, options):
    text = "".join([f"table,{header},comment\n", *(f"bus,{row}\n" for row in rows), "end,,,\n"])
    with pytest.raises(ValueError, match="a comma has split") if is_split else nullcontext():
        snapshot_text(pd.read_csv(io.StringIO(text), **options), complete=False)


def test_whole_remarks_are_taken_only_from_a_dataframe_that_shows_their_spelling():
    """As floats, or as nullable integers made from those, 239 and 239.00 are the same."""
    text = "table,element,field,value,comment\nbus,7,pd,233.8,207\nbus,39,pd,110,239\n"
    closed = f"{text}end,,,\n"
    for options in {"dtype": str}, {"dtype": "category"}, {"keep_default_na": False}:
        assert b"bus,39,pd,110,239\n" in snapshot_text(pd.read_csv(io.StringIO(closed), **options), complete=False)
    assert b"bus,39,pd,110.0,239\n" in snapshot_text(pd.read_csv(io.StringIO(text)), complete=True)
    floats = pd.read_csv(io.StringIO(closed))
    for readings in floats, floats.convert_dtypes():
        with pytest.raises(ValueError, match="a comma has split"):
            snapshot_text(readings, complete=False)


def test_a_dataframe_from_a_file_that_was_cut_off_is_refused(clients):
    snapshot, folder, client = unused_id(clients), next(iter(clients)), first(clients)
    text = (folder / "snapshots/1.csv").read_text()
    cut = pd.read_csv(io.StringIO(text[: text.rindex("\nend") - 1]))
    with pytest.raises(ValueError, match="may be cut off"):
        client.submit(snapshot, cut, measured_at=datetime.now(UTC))
    whole = pd.read_csv(io.StringIO(text))
    for joined in (pd.concat([whole, cut]), pd.concat([whole, cut], ignore_index=True)):
        with pytest.raises(ValueError, match="may be cut off"):
            client.submit(snapshot, joined, measured_at=datetime.now(UTC))
    measured_at = publish(clients, snapshot)
    built = pd.read_csv(io.StringIO(text), float_precision="round_trip").dropna()
    client.submit(snapshot, built, measured_at=measured_at, complete=True)
    built.loc["end"] = ["end", None, None, None]
    client.submit(snapshot, built, measured_at=measured_at)


def test_one_replicas_old_tokens_are_not_the_centers_word():
    """Its two siblings are restarting, and one is back in a moment."""
    refusal = b'{"error": "unauthorized", "message": "an unknown token"}'
    with (
        replica_answering(401, refusal) as old,
        replica_answering(200, b'{"center": "area-1"}', hang_ups=2) as back,
        replica_answering(200, b"", hang_ups=10**9) as away,
        tieline.Client([old, back, away], "new") as client,
        tieline.Client([old, away], "wrong", patience_s=0.3) as mistaken,
    ):
        assert client.status() == {"center": "area-1"}
        with pytest.raises(tieline.Refused, match="unknown token"):
            mistaken.status()


def test_a_wait_goes_on_at_a_sibling_of_a_replica_that_has_no_news_or_is_away(federation, clients):
    snapshot = unused_id(clients)
    publish(clients, snapshot)
    published = federation.replicas[0].succeed("GET", f"/v1/snapshots/{snapshot}?wait=60").body
    with (
        replica_answering(404, b'{"error": "not_found", "message": "it has heard of none"}') as cut_off,
        replica_answering(200, published) as sibling,
        replica_answering(200, published, hang_ups=3) as restarting,
        tieline.Client([cut_off, sibling], "token") as parted,
        tieline.Client([restarting], "token", patience_s=0) as lone,
    ):
        assert [client.wait(snapshot, 20).state for client in (parted, lone)] == ["published"] * 2


def test_mistakes_are_named(federation, clients, tmp_path):
    folder, client = next(iter(clients)), first(clients)
    with pytest.raises(ValueError, match="time zone"):
        client.submit(1, folder / "snapshots/1.csv", measured_at=datetime.now())
    with pytest.raises(ValueError, match="https://"):
        tieline.Client("http://replica.invalid:7401", "token")
    with pytest.raises(tieline.Refused, match="admin token"):
        client.register_model(folder / "model.m")
    with pytest.raises(TimeoutError, match="no center has announced"):
        client.wait(10**12, timeout_s=0.1)
    (tmp_path / "old.m").write_bytes("% Zürich\n".encode("latin-1") + (folder / "model.m").read_bytes())
    with tieline.Client.from_folder(folder, "admin") as admin:
        version = admin.register_model(tmp_path / "old.m", folder / "contingencies.csv")
    assert client.status()["model_versions"] == [version]


def test_the_list_in_force_is_taken_again_without_its_last_line_end(clients, tmp_path):
    folder = next(iter(clients))
    (tmp_path / "list.csv").write_text((folder / "contingencies.csv").read_text().rstrip())
    with tieline.Client.from_folder(folder, "admin") as admin:
        assert [admin.register_model(folder / "model.m", tmp_path / "list.csv")] == admin.status()["model_versions"]


def test_settings_that_a_windows_editor_saved_are_read(federation, clients, tmp_path):
    folder = next(iter(clients))
    (tmp_path / "keys").symlink_to(folder / "keys")
    (tmp_path / "replica-0.toml").write_text((folder / "replica-0.toml").read_text(), "utf-8-sig", newline="\r\n")
    with tieline.Client.from_folder(tmp_path) as client:
        assert client.status()["center"] == folder.name


def test_calls_and_events_move_to_another_replica(federation, clients):
    snapshot, (killed, paused, _) = unused_id(clients), federation.centers["area-1"]
    with tieline.Client.from_folder(next(iter(clients)), "read") as listener:
        events = listener.events()
        publish(clients, snapshot)
        seen = [next(events)]
        federation.kill(killed)
        with tieline.Client(killed.url, killed.token, patience_s=0) as lone, pytest.raises(tieline.Unavailable):
            lone.status()
        publish(clients, snapshot + 1)
        federation.restart([killed])
        publish(clients, snapshot + 2)
        seen += islice(events, 2)
        assert [event.snapshot for event in seen] == [snapshot, snapshot + 1, snapshot + 2]
        assert next(listener.events(after=seen[0].event_id)) == seen[1]
    os.kill(paused.pid, signal.SIGSTOP)
    try:
        with tieline.Client([paused.url, killed.url], killed.token) as client:
            assert client.wait(snapshot).published
    finally:
        os.kill(paused.pid, signal.SIGCONT)


def test_old_and_new_tokens_both_work_while_replicas_restart_in_turn(program, study, tmp_path):
    with split(program, study, tmp_path).running() as federation:
        center, (first, second, last) = tmp_path / "centers/area-1", federation.centers["area-1"]
        program.succeed("renew", center, "--tokens")
        federation.kill(last)
        federation.up()
        bearer = {"Authorization": f"Bearer {(center / 'keys/read.token').read_text().strip()}"}
        wait_until(lambda: first.call("GET", "/v1/status", headers=bearer).status == 200, "it takes the new token")
        with tieline.Client([last.url, second.url], last.token) as old, tieline.Client.from_folder(center) as new:
            assert (old.status()["replica"], new.status()["replica"]) == (1, 0)
        assert "area-1/0, healthy" in program.succeed("status", center)
        with tieline.Client([first.url, last.url], "guess") as stranger, pytest.raises(tieline.Refused, match="token"):
            stranger.status()


def test_the_example_runs_on_a_client_that_pip_took_from_git(federation, tmp_path):
    def run(*words, **options):
        return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True, cwd=tmp_path, **options).stdout

    shutil.copytree(ROOT / "python", tmp_path / "python")
    run("git", "init")
    run("git", "add", "python")
    run("git", "-c", "user.name=Test", "-c", "user.email=test@invalid", "commit", "--message=Add the client")
    offline = "--no-index", "--no-deps", "--no-build-isolation"
    run(sys.executable, "-m", "pip", "install", *offline, "-t", "site", f"git+file://{tmp_path}#subdirectory=python")
    assert (tmp_path / "site/tieline/py.typed").exists()
    output = run(sys.executable, "python/examples/publish.py", federation.folder, env={"PYTHONPATH": "site"})
    assert "is published" in output
