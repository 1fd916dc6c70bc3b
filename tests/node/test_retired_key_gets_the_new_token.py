"""After `retire` and `renew --tokens`, a machine that has the retired key must be told no token."""

import shutil
from urllib.parse import urlsplit

import pytest
from deployment import Deployment
from open_bugs import promised
from stolen_machine import serving_with

import tieline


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
