"""Named tokens and the audit log, at a center whose replicas share no folder."""

import json
import shutil
import subprocess
from contextlib import closing
from http.client import IncompleteRead
from pathlib import Path

import pytest
from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment
from raw_calls import bearer, begin
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from studying import counted
from test_console import browser, see, text  # noqa: F401
from tiny import Network

import tieline
from harness.federation import now
from harness.replica import wait_until

SECRET = b"0123456789abcdef" * 2


@pytest.fixture
def federation(program, tmp_path):
    deployment = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    deployment.move_to_own_folders("area-1")
    with deployment.running():
        deployment.await_token_lists()
        yield deployment


@pytest.fixture
def center(federation):
    return federation.center_folder("area-1")


def status_for(token, replica):
    try:
        return replica.call("GET", "/metrics", headers=bearer(token)).status
    except OSError:
        return None


def await_status(token, replicas, status):
    wait_until(lambda: {status_for(token, each) for each in replicas} == {status}, f"the token gets {status}")


def withdraw_without_one(replica, name):
    def lasts():
        return "could the center confirm" not in replica.call("DELETE", f"/v1/tokens/{name}").json()["message"]

    wait_until(lasts, "the center has saved the withdrawal")


def test_a_token_works_again_if_every_disk_goes_back_and_can_be_withdrawn_again(program, federation, center, tmp_path):
    replicas = federation.centers["area-1"]
    anna = program.succeed("token", center, "--add", "anna").strip()
    await_status(anna, replicas, 200)
    federation.kill(*replicas)
    images = [shutil.copytree(each.folder, tmp_path / f"image-{each.replica}") for each in replicas]
    federation.restart(replicas)
    program.succeed("token", center, "--withdraw", "anna")
    await_status(anna, replicas, 401)

    federation.kill(*replicas)
    for replica, image in zip(replicas, images, strict=True):
        shutil.rmtree(replica.folder)
        shutil.copytree(image, replica.folder)
    federation.restart(replicas)
    await_status(anna, replicas, 200)
    program.succeed("token", center, "--withdraw", "anna")
    await_status(anna, replicas, 401)


def test_one_token_is_withdrawn_with_its_stream_and_the_others_go_on(program, federation, center):
    replicas = federation.centers["area-1"]
    anna = program.succeed("token", center, "--add", "Anna").strip()
    feed = program.succeed("token", center, "--add", "ems-feed", "--role", "submit").strip()
    await_status(feed, replicas, 200)
    assert status_for(anna, federation.centers["area-2"][0]) == 401
    assert replicas[0].call("PUT", f"/v1/snapshots/1?measured_at={now()}", b"", bearer(anna)).status == 403
    assert replicas[0].call("PUT", "/v1/tokens/more", SECRET, bearer(feed)).status == 403
    with closing(replicas[2].connect()) as connection:
        connection.request("GET", "/v1/events", headers=bearer(anna))
        stream = connection.getresponse()
        assert stream.status == 200
        with tieline.Client(replicas[0].url, replicas[0].token) as admin:
            admin.withdraw_token("anna")
        program.succeed("token", center, "--withdraw", "anna")
        with pytest.raises(IncompleteRead):
            stream.read()
    await_status(anna, replicas, 401)
    assert {status_for(token, each) for each in replicas for token in (feed, each.token)} == {200}
    listed = map(json.loads, program.succeed("token", center, "--json").splitlines())
    assert [(each["name"], each["role"], bool(each["withdrawn_at"])) for each in listed] == [
        ("anna", "read", True),
        ("ems-feed", "submit", False),
    ]
    files = [*replicas[0].folder.glob("keys/*"), *Path(replicas[0].data_dir).glob("rows.db*")]
    assert not any(feed.encode() in file.read_bytes() for file in files)
    assert feed not in federation.log(replicas[0])


@pytest.mark.parametrize("stays_up", [True, False])
def test_a_replica_that_missed_a_withdrawal_never_takes_the_token(program, federation, center, stays_up):
    first, second, absent = federation.centers["area-1"]
    anna, bert = (program.succeed("token", center, "--add", name).strip() for name in ("anna", "bert"))
    await_status(bert, [absent], 200)
    absent.get("/v1/tokens")  # By then they are on its disk.
    federation.kill(absent)
    unconfirmed = first.call("DELETE", "/v1/tokens/anna")
    assert (unconfirmed.status, "area-1/2 has not saved" in unconfirmed.json()["message"]) == (503, True)
    assert status_for(anna, second) == 401
    federation.kill(first, second)
    federation.start([absent])
    wait_until(lambda: status_for(absent.token, absent) == 200, "it answers")
    assert status_for(anna, absent) == 503
    federation.start([second])

    def is_refused():
        status = status_for(anna, absent)
        assert status != 200
        return status == 401

    wait_until(is_refused, "it has heard of the withdrawal")
    # Had the second disk gone back, the first alone could know that bert is withdrawn too.
    assert status_for(bert, absent) == 503
    if stays_up:
        federation.start([first])
        await_status(bert, [second, absent], 200)
    else:
        federation.kill(absent)
        federation.start([first])
        await_status(bert, [first, second], 200)
        federation.start([absent])
    wait_until(lambda: is_refused() and status_for(bert, absent) == 200, "the sound token works")
    federation.kill(first)
    assert [status_for(token, each) for each in (second, absent) for token in (bert, anna)] == [200, 401] * 2


@pytest.mark.parametrize("role", ["read", "submit", "admin"])
def test_a_named_token_waits_for_a_sibling_that_alone_may_know_of_its_withdrawal(program, federation, center, role):
    absent, rolled_back, witness = federation.centers["area-1"]
    anna = program.succeed("token", center, "--add", "anna", "--role", role).strip()
    for replica in (absent, rolled_back):
        replica.get("/v1/tokens")
    file = rolled_back.folder / "keys/replica-1.named-tokens"
    old = file.read_bytes()
    federation.kill(rolled_back)
    old_data = shutil.copytree(rolled_back.data_dir, rolled_back.folder / "old-data")
    federation.restart([rolled_back])
    federation.kill(absent)
    withdraw_without_one(rolled_back, "anna")
    federation.kill(rolled_back, witness)
    file.write_bytes(old)
    shutil.rmtree(rolled_back.data_dir)
    old_data.rename(rolled_back.data_dir)
    federation.start([absent, rolled_back])
    wait_until(lambda: status_for(absent.token, absent) == 200, "it answers")
    assert absent.call("GET", "/v1/tokens").status == 503
    assert status_for(anna, absent) == 503
    federation.start([witness])
    await_status(anna, [absent, rolled_back], 401)


def test_a_withdrawal_outlasts_old_lists_and_a_dead_machine_stops_no_other_token(program, federation, center):
    dead, *others = federation.centers["area-1"]
    anna, feed = (program.succeed("token", center, "--add", name, "--role", "submit").strip() for name in "ab")
    lists = {file: file.read_bytes() for each in others for file in each.folder.glob("keys/*.named-tokens")}
    program.succeed("token", center, "--withdraw", "a")
    federation.await_in_step("area-1")
    federation.kill(dead, *others)
    for file, content in lists.items():
        file.write_bytes(content)
    federation.restart(others)
    await_status(feed, others, 200)
    assert [status_for(anna, each) for each in others] == [401, 401]


def test_a_restore_of_the_keys_too_brings_no_withdrawn_token_back(program, federation, center):
    replicas = federation.centers["area-1"]
    anna = program.succeed("token", center, "--add", "anna", "--role", "admin").strip()
    await_status(anna, replicas, 200)
    for replica in replicas:
        program.succeed("backup", "--config", replica.settings, replica.folder / "backup")
        shutil.copytree(replica.folder / "keys", replica.folder / "old-keys")
    program.succeed("token", center, "--withdraw", "anna")
    federation.wipe(*replicas)
    for replica in replicas:
        shutil.copytree(replica.folder / "old-keys", replica.folder / "keys", dirs_exist_ok=True)
        program.succeed("restore", "--config", replica.settings, replica.folder / "backup")
    federation.restart(replicas)
    assert 200 not in {status_for(anna, each) for each in replicas}
    assert replicas[0].get("/v1/tokens") == {"tokens": []}


def test_a_token_outlasts_the_replacement_of_every_data_folder_in_turn(program, federation, center):
    anna = program.succeed("token", center, "--add", "anna").strip()
    for replica in federation.centers["area-1"]:
        federation.wipe(replica)
        federation.restart([replica])
    await_status(anna, federation.centers["area-1"], 200)


def test_replicas_that_may_have_missed_a_token_do_not_deny_it(program, federation, center):
    holder, emptied, absent = federation.centers["area-1"]
    federation.kill(absent)
    anna = program.succeed("token", center, "--add", "anna").strip()
    federation.kill(holder)
    federation.wipe(emptied)
    (emptied.folder / "keys/replica-1.named-tokens").unlink()
    federation.start([emptied, absent])
    await_status(absent.token, [absent], 200)
    wait_until(lambda: absent.call("GET", "/v1/health").json().get("awaiting") == ["area-1/0"], "the two have met")
    assert [absent.call(*call).status for call in [("GET", "/v1/tokens"), ("DELETE", "/v1/tokens/anna")]] == [503] * 2
    assert status_for(anna, absent) == 503
    assert "withdrawn token could" in program.succeed("recover", center)
    federation.start([holder])
    await_status(anna, [emptied, absent], 200)


def test_a_list_of_tokens_that_others_can_write_is_refused(program, federation, center):
    replica = federation.replicas[0]
    await_status(program.succeed("token", center, "--add", "anna").strip(), [replica], 200)
    replica.get("/v1/tokens")
    federation.kill(replica)
    (replica.folder / "keys/replica-0.named-tokens").chmod(0o666)
    result = subprocess.run(replica.command, capture_output=True, text=True, timeout=30, check=False)
    assert (result.returncode, "named-tokens is open to other users" in result.stderr) == (2, True)


def test_a_lone_replica_takes_no_named_token_until_the_ledger_says_that_it_is_alone(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        lone, other = federation.replicas
        lone.succeed("PUT", "/v1/tokens/anna?role=admin", SECRET)
        federation.kill(lone, other)
        federation.start([lone])
        await_status(lone.token, [lone], 200)
        assert status_for(SECRET.decode(), lone) == 503
        federation.start([other])
        await_status(SECRET.decode(), [lone], 200)


def test_a_named_admin_outlasts_an_amendment_beside_a_dead_replica(program, federation, center, tmp_path):
    *alive, dead = federation.centers["area-1"]
    anna = program.succeed("token", center, "--add", "anna", "--role", "admin").strip()
    await_status(anna, alive, 200)
    federation.kill(dead)
    draft = tmp_path / "next.toml"
    program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
    assert [approve(federation, each, draft).returncode for each in federation.centers] == [0, 0]
    await_adoption(draft, alive)
    await_status(anna, alive, 200)


def confirmed_calls(replica):
    log = replica.get("/v1/audit")
    return [each["call"].split("?")[0] for each in log["entries"] if each["status"] in (200, 201)]


def test_the_log_outlasts_the_replacement_of_every_disk_in_turn(federation):
    replicas = federation.centers["area-1"]
    federation.must_publish(1)
    for replica in replicas:
        federation.kill(replica)
        shutil.rmtree(replica.data_dir)
        federation.restart([replica])
    assert confirmed_calls(replicas[0]) == ["PUT /v1/snapshots/1", "POST /v1/models"]


def test_backups_that_are_taken_as_a_call_is_confirmed_have_its_entry(program, federation, tmp_path):
    replicas = federation.centers["area-1"]
    replicas[0].succeed("PUT", "/v1/advisory", b'{"every_cycle": true}')
    for number, replica in enumerate(replicas):
        program.succeed("backup", "--config", replica.settings, tmp_path / f"backup-{number}")
    federation.kill(*replicas)
    for number, replica in enumerate(replicas):
        for folder in [each for each in replica.folder.iterdir() if each.is_dir() and each.name != "keys"]:
            shutil.rmtree(folder)
        program.succeed("restore", "--config", replica.settings, tmp_path / f"backup-{number}")
    federation.restart(replicas)
    assert confirmed_calls(replicas[2]) == ["PUT /v1/advisory", "POST /v1/models"]


def test_a_change_needs_a_majority_and_a_damaged_list_is_refilled(program, federation, center):
    first, *others = federation.centers["area-1"]
    anna = program.succeed("token", center, "--add", "anna").strip()
    first.get("/v1/tokens")
    federation.kill(*others)
    assert first.call("PUT", "/v1/tokens/bert", SECRET).status == 503
    (others[0].folder / "keys/replica-1.named-tokens").write_text("scrambled")
    federation.start(others[:1])
    await_status(anna, others[:1], 200)


def test_a_mistake_is_named_and_a_repeat_is_harmless(federation):
    replica, sibling, _ = federation.centers["area-1"]
    assert replica.succeed("PUT", "/v1/tokens/anna", SECRET) == sibling.succeed(
        "PUT", "/v1/tokens/anna", SECRET + b"\n"
    )
    replica.succeed("PUT", "/v1/tokens/gone", b"1" + SECRET)
    assert replica.succeed("DELETE", "/v1/tokens/gone") == sibling.succeed("DELETE", "/v1/tokens/gone")
    for method, path, body, status, cause in [
        ("PUT", "tokens/anna", b"2" + SECRET, 409, "withdraw that first"),
        ("PUT", "tokens/anna?role=admin", SECRET, 409, "used before"),
        ("PUT", "tokens/gone", b"1" + SECRET, 409, "used before"),
        ("PUT", "tokens/bert", replica.token.encode(), 409, "used before"),
        ("PUT", "tokens/bert", b"short", 400, "32 or more"),
        ("PUT", "tokens/bert?role=chief", SECRET, 400, "role"),
        ("PUT", "tokens/two%20words", SECRET, 400, "letters and digits"),
        ("DELETE", "tokens/Admin", None, 400, "renew --tokens"),
        ("DELETE", "tokens/bert", None, 404, "no token named bert"),
        ("GET", "audit?subject=model", None, 400, "models"),
        ("GET", "audit?days=1000", None, 400, "days"),
    ]:
        answer = replica.call(method, f"/v1/{path}", body)
        assert (answer.status, cause in answer.json()["message"]) == (status, True), path


def test_the_log_names_who_did_what_and_outlasts_a_machine(program, federation, center):
    first, second, third = federation.centers["area-1"]
    with tieline.Client(first.url, first.token) as admin:
        token = admin.add_token("anna", "admin")
        assert list(admin.tokens()["name"]) == ["anna"]
    await_status(token, [first], 200)
    federation.kill(third)
    with tieline.Client(first.url, token) as anna:
        version = anna.register_model(center / "model.m", center / "contingencies.csv")
    first.token = token
    federation.must_publish(1)
    assert first.try_submit(2, now(), b"nonsense", 60) == 400
    first.succeed("POST", "/v1/approvals", federation.charter.read_bytes())
    study = first.succeed("POST", "/v1/studies", b'{"snapshot": 1}').json()["study"]
    expected = [
        ("anna", "studies", True, f"study={study}"),
        ("anna", "approvals", True, "revision=0"),
        ("anna", "snapshots", False, ""),
        ("anna", "snapshots", True, f"model_version={version}"),
        ("anna", "models", True, f"model_version={version}"),
        ("admin", "tokens", True, ""),
        ("admin", "models", True, f"model_version={version}"),
    ]
    federation.kill(first)
    shutil.rmtree(first.folder)
    federation.start([third])
    with tieline.Client(third.url, third.token) as client:
        wait_until(lambda: client.audit().attrs["complete"], "the two are connected")
        entries = client.audit()
        assert [(row.name, row.subject, row.status < 300, row.result) for row in entries.itertuples()] == expected
        assert list(client.audit(1, before=entries["time"].iloc[2])["status"]) == [200]
        assert {(row.name, row.subject) for row in client.audit(name="Anna", subject="models").itertuples()} == {
            ("anna", "models")
        }
    assert third.call("DELETE", "/v1/tokens/anna").status == 503
    federation.kill(second)
    said = program.run("audit", center, "--subject", "tokens")
    assert ("DELETE /v1/tokens/anna" in said.stdout, "may have more" in said.stderr) == (True, True)
    assert "anna" not in program.succeed("audit", federation.center_folder("area-2"))


def test_a_call_whose_entry_only_one_disk_has_is_not_confirmed(federation):
    replica, *siblings = federation.centers["area-1"]
    federation.must_publish(1)
    federation.kill(*siblings)
    answer = replica.call("POST", "/v1/studies", b'{"snapshot": 1, "outages": []}')
    assert (answer.status, "audit log" in answer.json().get("message", "")) == (503, True)
    assert counted(replica, "study_conducted") == 0


def test_the_console_calls_no_call_done_whose_end_is_unknown(program, federation, browser, tmp_path):  # noqa: F811
    replica, draft = federation.replicas[0], tmp_path / "next.toml"
    program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
    federation.kill(*federation.centers["area-2"])
    with begin(federation.replicas[1], "POST /v1/approvals", replica.token, draft.stat().st_size) as link:
        link.sendall(draft.read_bytes())
        wait_until(lambda: replica.get("/v1/audit?subject=approvals")["entries"], "the call has begun")
        federation.kill(federation.replicas[1])
    browser.get(f"{replica.url}/#token={replica.token}")
    see(browser, "nav", "Who did what")
    browser.find_element(By.ID, "open-access").send_keys(Keys.ENTER)
    see(browser, "#audit-list", "POST /v1/approvals unknown")


def test_the_console_adds_and_withdraws_a_token_and_shows_who_did(federation, browser):  # noqa: F811
    replica = federation.replicas[0]

    def open_as(token):
        browser.get("about:blank")
        browser.get(f"{replica.url}/#token={token}")
        see(browser, "nav", "Who did what")
        browser.find_element(By.ID, "open-access").send_keys(Keys.ENTER)
        see(browser, "#audit-list", "admin POST /v1/models")

    open_as(replica.token)
    see(browser, "#tokens", "Named tokens")
    browser.find_element(By.CSS_SELECTOR, "#token-form input").send_keys("anna", Keys.ENTER)
    see(browser, "#token-list", "anna read")
    anna = text(browser, "#access-state").split(": ")[1][:64]
    open_as(anna)
    assert "PUT /v1/tokens/anna" in text(browser, "#audit-list")
    assert text(browser, "#tokens") == ""
    open_as(replica.token)
    see(browser, "#token-list", "anna read")
    browser.find_element(By.XPATH, "//button[.='Withdraw']").click()
    browser.switch_to.alert.accept()
    see(browser, "#audit-list", "DELETE /v1/tokens/anna")
    assert status_for(anna, replica) == 401
