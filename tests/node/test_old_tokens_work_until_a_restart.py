"""A running replica follows its token files: a token that its folder no longer has opens nothing."""

import shutil
from contextlib import closing
from http.client import IncompleteRead

import pytest
from deployment import Deployment
from open_bugs import within
from tiny import Network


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
