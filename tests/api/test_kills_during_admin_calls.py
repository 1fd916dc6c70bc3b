"""A replica is killed ever later in a withdrawal, an approval, a call for certificates and a recovery."""

import time
from contextlib import suppress

import pytest
from amendments import draft_command, write_cards
from deployment import Deployment
from raw_calls import bearer, begin, status_on
from test_write_gate import add_token, entries
from tiny import Network

from harness.replica import wait_until

DELAYS_S = 0, 0.002, 0.01, 0.05, None
"""The last call gets its answer."""


@pytest.fixture
def federation(program, tmp_path):
    """Not yet started."""
    return Deployment(program, Network().write(tmp_path / "study"), tmp_path)


def call_and_kill(federation, call, body, delay_s):
    replica = federation.replicas[0]
    with begin(replica, call, replica.token, len(body)) as link:
        link.sendall(body)
        if delay_s is None:
            assert status_on(link) == 200
        else:
            time.sleep(delay_s)
        federation.kill(replica)


def logged(replica, call):
    return sum(each["call"] == call for each in entries(replica, "admin"))


def kill_at_each_step(federation, call, body, has_acted):
    replica = federation.replicas[0]
    assert not has_acted()
    for delay_s in DELAYS_S:
        call_and_kill(federation, call, body, delay_s)
        federation.restart([replica])
        assert not has_acted() or logged(replica, call), delay_s
    assert has_acted()


def test_a_withdrawal(federation):
    def has_acted():
        statuses = []

        def all_answer():
            statuses[:] = [each.call("GET", "/metrics", headers=bearer(anna)).status for each in center]
            return len(set(statuses)) == 1 and 503 not in statuses

        wait_until(all_answer, "the replicas agree")
        return 401 in statuses

    with federation.running():
        center = federation.centers["area-1"]
        anna = add_token(center[0], "anna", "read")
        kill_at_each_step(federation, "DELETE /v1/tokens/anna", b"", has_acted)


def test_an_approval(program, federation, tmp_path):
    def has_acted():
        answer = federation.replicas[0].succeed("POST", "/v1/approvals?dry_run=true", draft.read_bytes())
        return "area-1" not in answer.json()["awaiting"]

    with federation.running():
        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        kill_at_each_step(federation, "POST /v1/approvals", draft.read_bytes(), has_acted)


def test_a_retirement(program, federation):
    center = federation.center_folder("area-1")
    federation.move_to_own_folders("area-1")
    program.succeed("renew", center)
    replica, certificate = federation.replicas[0], (center / "keys/replica-2.pem").read_bytes()

    def has_acted():
        return any(certificate in file.read_bytes() for file in replica.folder.glob("keys/*.pem"))

    with federation.running():
        federation.must_publish(1)
        kill_at_each_step(federation, "POST /v1/certificates", certificate, has_acted)


def test_an_extension(program, federation):
    center = federation.center_folder("area-1")
    program.succeed("renew", center, "--hours", 1)
    renewed_at = time.time()
    federation.move_to_own_folders("area-1")
    replica = federation.replicas[0]
    wait_until(lambda: time.time() > renewed_at + 1, "an extension ends later")
    assert program.run("renew", center, "--extend").returncode == 1, "no replica runs, so it stays in the folder"

    def end_s():
        return replica.metric("certificate_expiry_timestamp_seconds")

    with federation.running():
        federation.must_publish(1)
        first_end_s, extension = end_s(), (center / "keys/replica-0.pem").read_bytes()
        kill_at_each_step(federation, "PUT /v1/certificates", extension, lambda: end_s() > first_end_s)
        federation.must_publish(2)


@pytest.mark.parametrize("delay_s", DELAYS_S)
def test_a_recovery(federation, delay_s):
    replica, absent, behind = center = federation.centers["area-1"]
    call = "POST /v1/recovery?accept_loss=true"

    def waits():
        with suppress(OSError):
            is_joined = replica.metric("connected_peers") == len(federation.replicas) - 2
            return is_joined and replica.call("POST", "/v1/recovery").status == 200

    with federation.running():
        federation.kill(behind)
        federation.must_publish(1)
        federation.kill(replica, absent)
        federation.start([replica, behind])
        wait_until(waits, "it waits for its sibling")
        call_and_kill(federation, call, b"", delay_s)
        has_acted = delay_s is None or "event=override" in federation.log(replica)
        federation.kill(behind)
        federation.restart(center)
        assert not has_acted or logged(replica, call)
