"""Calls within the limits on their number and their bodies, which must not cost much either."""

import hashlib
import json
import selectors
import time
from contextlib import ExitStack, suppress

import pytest
from deployment import Deployment
from raw_calls import begin, body_on, link_to, status_on
from tiny import Network

import tieline
from harness.federation import now
from harness.replica import at_once


@pytest.fixture
def federation(program, tmp_path):
    deployment = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1)
    with deployment.running():
        deployment.must_publish(1)
        yield deployment


def first_answered(links):
    with selectors.DefaultSelector() as selector:
        for link in links:
            selector.register(link, selectors.EVENT_READ)
        ready = selector.select(30)
    assert ready, "none is answered"
    return ready[0][0].fileobj


def test_a_head_that_comes_in_pieces_has_the_same_limit(federation):
    link = link_to(federation.replicas[0])
    # After a long head, the connection reads each piece at once.
    link.sendall(b"GET /v1/health HTTP/1.1\r\nHost: replica\r\nX-Long: " + b"a" * 16000 + b"\r\n\r\n")
    assert json.loads(body_on(link.dup()))["healthy"]
    link.sendall(b"GET /v1/health HTTP/1.1\r\nHost: replica\r\nX")
    for _ in range(10):
        time.sleep(0.05)
        link.sendall(b"-Pad: " + b"a" * 3000 + b"\r\nX")
    link.sendall(b"-End: a\r\n\r\n")
    assert status_on(link) == 431


@pytest.mark.parametrize(
    ("path", "body", "cause"),
    [
        ("studies", [{}] * 400_000, "must be"),
        ("studies", {"snapshot": 1, "absent": [{}] * 400_000}, "must be"),
        ("studies", {"snapshot": 1, "outages": [""] * 600_000}, "values"),
        ("models/ranks", [{}] * 200_000, "must be"),
    ],
    ids=["rows", "nested rows", "outages", "ranks"],
)
def test_a_long_list_is_refused_at_little_cost(federation, path, body, cause):
    replica = federation.replicas[0]
    before_s = replica.cpu_s()
    answer = replica.call("POST", f"/v1/{path}", json.dumps(body).encode())
    assert (answer.status, cause in answer.json()["message"]) == (400, True)
    assert replica.cpu_s() - before_s < 3


def test_a_token_that_holds_every_place_keeps_out_neither_a_snapshot_nor_its_withdrawal(federation):
    replica, feed = federation.replicas[0], "f" * 32
    replica.succeed("PUT", "/v1/tokens/feed?role=submit", feed.encode())
    with ExitStack() as links:
        call = f"PUT /v1/snapshots/9?measured_at={now()}"
        held = [links.enter_context(begin(replica, call, feed, 100)) for _ in range(257)]
        assert status_on(first_answered(held)) == 503
        assert replica.try_submit(2, now(), federation.readings("area-1"), 100) == 200
        links.enter_context(begin(replica, "PUT /v1/advisory", feed, 100))
        assert replica.call("DELETE", "/v1/tokens/feed").status == 200


def test_only_tokens_in_force_count_toward_their_limit(federation):
    replica = federation.replicas[0]
    federation.kill(replica)
    # Each has a digest, the name "old" and a time of withdrawal.
    withdrawn = b"".join(b"\x0a\x29\x0a\x20" + number.to_bytes(32) + b"\x12\x03old\x28\x01" for number in range(2000))
    file = replica.folder / "keys/replica-0.named-tokens"
    file.touch(0o600)
    file.write_bytes(hashlib.sha256(withdrawn).digest() + withdrawn)
    federation.restart([replica])
    replica.succeed("PUT", "/v1/tokens/new", b"n" * 32)
    assert len(replica.get("/v1/tokens")["tokens"]) == 2001


def test_unfinished_bodies_have_a_limit_in_bytes(federation):
    replica, size = federation.replicas[0], 32 << 20
    with ExitStack() as stack:
        links = [stack.enter_context(begin(replica, "POST /v1/studies", replica.token, size)) for _ in range(14)]
        for link in links:
            with suppress(OSError):
                link.sendall(bytes(size - 1))
        assert status_on(first_answered(links)) == 503


def test_searches_of_a_long_log_end_in_time_and_can_be_resumed(federation):
    replica = federation.replicas[0]
    refused = f"PUT /v1/snapshots/0 HTTP/1.1\r\nHost: replica\r\nAuthorization: Bearer {replica.token}\r\n\r\n"

    def lengthen(_):
        with link_to(replica) as link:
            link.sendall(refused.encode() * 100)
            answers = b""
            while answers.count(b"HTTP/1.1 400") < 100:
                answers += link.recv(1 << 20)

    at_once(range(50), lengthen)
    # Each search pauses for 20 ms in all, and two run at a time.
    links = [begin(replica, "GET /v1/audit?subject=models", replica.token) for _ in range(450)]
    with tieline.Client(replica.url, replica.token) as client:
        assert list(client.audit(subject="models")["call"]) == ["POST /v1/models"]
    pages = [json.loads(body_on(link)) for link in links]
    cut = next(page for page in pages if page.get("resume"))
    assert (cut["complete"], cut["entries"]) == (False, [])
    rest = replica.get(f"/v1/audit?subject=models&after={cut['resume']}")
    assert (rest["complete"], len(rest["entries"])) == (True, 1)
