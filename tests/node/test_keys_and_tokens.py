"""Keys and tokens are renewed and retired while replicas run."""

import shutil
import ssl
import time
from contextlib import closing, suppress
from http.client import HTTPSConnection, IncompleteRead
from urllib.parse import urlsplit

import pytest
from deployment import Deployment
from open_bugs import promised, within
from stolen_machine import serving_with
from tiny import Network

import tieline
from harness.replica import wait_until

# A running replica follows its token files: a token that its folder no longer has opens nothing.


@pytest.fixture
def federation(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1)
    federation.move_to_own_folders("area-1")
    with federation.running():
        yield federation


def renew(federation, *options):
    """In the operator's folder, and copied as the guide says. Gives the admin token."""
    center = federation.center_folder("area-1")
    federation.program.succeed("renew", center, *options)
    for file in sorted(center.glob("keys/*.token")):
        shutil.copy(file, federation.replicas[0].folder / "keys")
    return (center / "keys/admin.token").read_text().strip()


def takes(replica, token):
    return replica.call("GET", "/v1/status", headers={"Authorization": f"Bearer {token}"}).status != 401


def test_tokens_change_over_and_end_without_a_restart(federation):
    replica = federation.replicas[0]
    renew(federation, "--tokens")
    new = renew(federation, "--tokens")
    assert within(5, lambda: takes(replica, new))
    federation.must_publish(1)
    assert any("--drop-old-tokens" in warning for warning in replica.get("/v1/status")["warnings"])

    renew(federation, "--drop-old-tokens")
    assert within(5, lambda: not takes(replica, replica.token))
    assert takes(replica, new)


def test_a_stolen_token_ends_at_once_and_so_does_its_stream(federation):
    replica = federation.replicas[0]
    with closing(replica.connect()) as connection:
        connection.request("GET", "/v1/events", headers={"Authorization": f"Bearer {replica.token}"})
        stream, stolen = connection.getresponse(), replica.token
        replica.token = renew(federation, "--tokens", "--drop-old-tokens")
        assert within(5, lambda: not takes(replica, stolen))
        federation.must_publish(1)
        with pytest.raises(IncompleteRead) as ended:
            stream.read()
        assert b"published" not in ended.value.partial


def test_a_file_replaced_by_hand_counts_but_a_broken_one_locks_nobody_out(federation):
    replica = federation.replicas[0]
    file = replica.folder / "keys/admin.token"
    file.write_text("")
    assert within(5, lambda: any("admin.token" in warning for warning in replica.get("/v1/status")["warnings"]))
    file.write_text(by_hand := "a-token-that-was-typed-in")
    assert within(5, lambda: takes(replica, by_hand))
    assert not takes(replica, replica.token)


def test_tokens_are_followed_through_a_link_that_is_switched(federation):
    replica = federation.replicas[0]
    keys, earlier, later = (replica.folder / name for name in ("keys", "keys-1", "keys-2"))
    federation.kill(replica)
    keys.symlink_to(keys.rename(earlier))
    federation.restart([replica])
    shutil.copytree(earlier, later)
    keys.unlink()
    keys.symlink_to(later)
    new = renew(federation, "--tokens", "--drop-old-tokens")
    assert within(5, lambda: takes(replica, new) and not takes(replica, replica.token))


def test_tokens_that_are_each_a_link_change_over_as_others_do(federation):
    replica, center = federation.replicas[0], federation.center_folder("area-1")
    federation.kill(replica)
    for file in replica.folder.glob("keys/*.token"):
        file.unlink()
        file.symlink_to(center / "keys" / file.name)
    federation.restart([replica])
    federation.program.succeed("renew", center, "--tokens")
    new = (center / "keys/admin.token").read_text().strip()
    assert within(5, lambda: takes(replica, new))
    assert takes(replica, replica.token)


def test_a_sibling_that_is_slow_to_connect_keeps_its_key(program, tmp_path):
    """While certificates are renewed in turn, the replica whose turn has not come goes on serving."""
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        first, second, last = federation.centers["area-1"]
        program.succeed("renew", federation.center_folder("area-1"))
        federation.kill(first)
        federation.restart([first])
        federation.await_in_step("area-1")
        last.pause()
        federation.kill(second)
        federation.restart([second])
        last.resume()
        is_retired = within(12, lambda: "certificate_retired peer=area-1/2" in federation.log(second))
        promised(not is_retired, "its key was retired while it ran")
        federation.must_publish(1, federation.one_per_center(2))


# After `retire` and `renew --tokens`, a machine that has the retired key must be told no token.


def test_a_command_refuses_a_retired_certificate(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        lost, center = federation.centers["area-1"][1], federation.center_folder("area-1")
        old_keys = shutil.copytree(center / "keys", tmp_path / "old-keys")
        program.succeed("retire", center, 1)
        program.succeed("renew", center, "--tokens")
        federation.kill(lost)

        port, token = urlsplit(lost.url).port, center / "keys/admin.token"
        with serving_with(old_keys, port) as heard:
            trust = "--authority", center / "keys/authority.pem"
            program.run("status", f"https://127.0.0.1:{port}", *trust, "--token-file", token)
        promised(f"Bearer {token.read_text().strip()}" not in heard, "the retired key was sent the new admin token")


@pytest.mark.parametrize("client", ["command", "python"])
def test_a_key_is_trusted_until_it_is_retired_or_the_tokens_change_after_it(program, study, tmp_path, client):
    federation = Deployment(program, study, tmp_path)
    center, port = federation.center_folder("area-1"), urlsplit(federation.centers["area-1"][1].url).port
    url, keys, old_keys = f"https://127.0.0.1:{port}", center / "keys", tmp_path / "old-keys"
    shutil.copytree(keys, old_keys)

    def is_sent_a_token(server_keys, own_keys):
        authority = own_keys / "authority.pem"
        with serving_with(server_keys, port) as heard:
            if client == "command":  # It tries again, on the connection that it has if that is still open.
                token = "--token-file", keys / "submit.token"
                program.run("status", f"{url},{url}", "--authority", authority, *token)
            else:
                python = tieline.Client(url, "token", authority=authority, patience_s=0.3)
                with python, pytest.raises(tieline.TielineError):
                    python.status()
        return bool(heard)

    program.succeed("renew", center)
    assert is_sent_a_token(old_keys, keys), "a replica serves with its old key until its turn to restart"
    program.succeed("renew", center, "--tokens")
    assert not is_sent_a_token(old_keys, keys)
    assert is_sent_a_token(keys, keys)
    assert not is_sent_a_token(old_keys, federation.pack("area-1", 0, tmp_path / "machine").folder / "keys")

    sibling_keys = shutil.copytree(old_keys, tmp_path / "sibling-keys")
    assert is_sent_a_token(old_keys, sibling_keys)
    shutil.copy(keys / "replica-1.pem", sibling_keys / "replica-0.peers.pem")  # As a replica that is told does.
    assert not is_sent_a_token(old_keys, sibling_keys)


SPREAD_S = 3
"""For a notice to reach every peer."""


def test_a_returning_replica_keeps_no_connection_with_a_retired_key(program, study, tmp_path):
    """A replica that missed a retirement must learn of it from any peer that knows."""
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-1")
    with federation.running():
        told, retired, returning = federation.centers["area-1"]
        federation.kill(retired, returning)
        program.succeed("retire", federation.center_folder("area-1"), 1)
        time.sleep(SPREAD_S)
        told.pause()
        earlier = len(federation.log(returning))

        def is_connected(peer):
            log, name = federation.log(returning)[earlier:], f"peer={peer.center}/{peer.replica}"
            return log.count(f"event=connected {name}") > log.count(f"event=disconnected {name}")

        federation.start([returning])
        wait_until(lambda: all(map(is_connected, federation.replicas[3:])), "it has reached the other centers")
        federation.start([retired])
        if within(15, lambda: is_connected(retired)):
            promised(within(SPREAD_S, lambda: not is_connected(retired)), "it takes the retired key for its sibling")


# A replica that missed a retirement does not take the retired key for its sibling, whomever it can reach.


def connected(federation, replica, since):
    return "event=connected peer=area-1/1" in federation.log(replica)[since:]


def keeps_waiting(replica, sibling):
    with suppress(OSError):
        return f"{sibling} answers" in replica.call("GET", "/v1/health").json()["message"]


def test_a_replica_that_reaches_nobody_else_refuses_a_retired_key(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    federation.move_to_own_folders("area-1")
    with federation.running():
        _, retired, returning = federation.centers["area-1"]
        federation.kill(retired, returning)
        program.succeed("retire", federation.center_folder("area-1"), 1)
        federation.kill(*federation.replicas)
        earlier = len(federation.log(returning))

        federation.start([returning, retired])
        assert within(30, lambda: keeps_waiting(returning, "area-1/1") or connected(federation, returning, earlier))
        assert not within(30, lambda: connected(federation, returning, earlier))

        federation.start([federation.centers["area-1"][0]])
        assert within(30, lambda: "the certificate of area-1/1 is retired" in federation.log(returning)[earlier:])
        assert not connected(federation, returning, earlier)


def test_recover_lets_two_replicas_that_reach_nobody_else_serve(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        federation.must_publish(1)
        _, one, other = federation.centers["area-1"]
        assert one.outcome(1)["state"] == other.outcome(1)["state"] == "published"
        one.get("/v1/solutions/1"), other.get("/v1/solutions/1")
        federation.kill(*federation.replicas)
        federation.start([one, other])
        assert within(30, lambda: keeps_waiting(one, "area-1/2") and keeps_waiting(other, "area-1/1"))

        said = program.succeed("recover", one.folder, "--accept-loss")
        assert "retired" in said and "area-1/1 goes on without area-1/0." in said
        assert within(30, lambda: one.call("GET", "/v1/solutions/1").status == 200)


def test_a_client_that_knows_only_the_authority_still_trusts_a_retired_certificate(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        lost, center = federation.centers["area-1"][1], federation.center_folder("area-1")
        old_keys = shutil.copytree(center / "keys", tmp_path / "old-keys")
        program.succeed("retire", center, 1)
        federation.kill(lost)

        port, trust = urlsplit(lost.url).port, ssl.create_default_context(cafile=center / "keys/authority.pem")
        client = HTTPSConnection("127.0.0.1", port, context=trust)
        with serving_with(old_keys, port) as heard, closing(client), suppress(ssl.SSLCertVerificationError):
            client.request("GET", "/v1/status", headers={"Authorization": "Bearer token"})
            client.getresponse()
        assert heard


def test_a_replica_takes_a_retired_key_while_it_reaches_nobody_who_knows(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    federation.move_to_own_folders("area-1")
    with federation.running():
        told, retired, returning = federation.centers["area-1"]
        absent = [replica for replica in federation.replicas if replica is not told]
        federation.kill(*absent)
        program.succeed("retire", federation.center_folder("area-1"), retired.replica)
        federation.kill(told)
        earlier = len(federation.log(returning))

        federation.start(absent)
        assert within(60, lambda: "event=connected peer=area-2" in federation.log(returning)[earlier:])
        assert within(60, lambda: "event=connected peer=area-1/1" in federation.log(returning)[earlier:])
