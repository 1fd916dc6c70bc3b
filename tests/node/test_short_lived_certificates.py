"""Certificates that last only while their center extends them. A retired key then ends with no news of it."""

import shutil
import socket
import ssl
import subprocess
import time
from contextlib import contextmanager
from urllib.parse import urlsplit

import pytest
from deployment import Deployment
from stolen_machine import serving_with
from tiny import Network

from harness.replica import wait_until

LIFETIME_S = 45


@contextmanager
def extending(program, center):
    with subprocess.Popen([program.path, "renew", center, "--keep-extending"]) as service:
        try:
            yield
        finally:
            service.kill()


def end_seen_by_a_browser(port, center):
    trust = ssl.create_default_context(cafile=center / "keys/authority.pem")
    with trust.wrap_socket(socket.create_connection(("127.0.0.1", port)), server_hostname="127.0.0.1") as secure:
        return ssl.cert_time_to_seconds(secure.getpeercert()["notAfter"])


def in_reach(replica):
    return replica.call("GET", "/v1/status").json()["centers"][0]["replicas_connected"]


def end_of(replica):
    return replica.metric("certificate_expiry_timestamp_seconds")


@pytest.fixture
def federation(program, tmp_path):
    """Not yet started. Replica 0 of area-1 serves HTTPS."""
    deployment = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    deployment.replicas[0].set("http", f"0.0.0.0:{urlsplit(deployment.replicas[0].url).port}")
    program.succeed("renew", deployment.center_folder("area-1"), "--hours", LIFETIME_S / 3600)
    deployment.move_to_own_folders("area-1")
    deployment.replicas[0].url = deployment.replicas[0].url.replace("0.0.0.0", "127.0.0.1")
    return deployment


def test_extensions_keep_a_center_going_without_a_break_and_outlast_a_restart(program, federation):
    center, replica = federation.center_folder("area-1"), federation.replicas[0]
    first_end = time.time() + LIFETIME_S
    with extending(program, center), federation.running():
        federation.must_publish(1)
        wait_until(lambda: time.time() > first_end + 2, "the packed certificates have ended")
        federation.must_publish(2)
        assert end_seen_by_a_browser(urlsplit(replica.url).port, center) > first_end
        logs = "".join(map(federation.log, federation.replicas))
        assert ("certificate_lapsed" in logs, "certificate_retired" in logs) == (False, False)
        for restarted in (federation.centers["area-2"], [replica]):
            federation.kill(*restarted)
            federation.restart(restarted)
        federation.must_publish(3)


def test_a_retired_key_ends_for_a_replica_that_never_hears_of_it_and_for_a_browser(program, federation, tmp_path):
    center = federation.center_folder("area-1")
    told, retired, returning = federation.centers["area-1"]
    with extending(program, center), federation.running():
        others = [each for each in federation.replicas if each is not told]
        program.succeed("renew", center, "--extend")
        federation.kill(*others)
        stolen = shutil.copytree(center / "keys", tmp_path / "stolen")
        program.succeed("retire", center, retired.replica)
        federation.kill(told)
        earlier = len(federation.log(returning))
        federation.start(others)

        def said(event):
            return f"event={event} peer=area-1/1" in federation.log(returning)[earlier:]

        wait_until(lambda: said("connected"), "the retired key is taken")
        wait_until(lambda: "valid only until" in retired.call("GET", "/v1/status").body.decode(), "it warns")
        wait_until(lambda: said("certificate_lapsed"), "it lapses")
        wait_until(lambda: in_reach(returning) == [False, False, True], "its open connections end")
        assert end_of(returning) > time.time() > end_of(retired)
        federation.kill(retired)
        port = urlsplit(retired.url).port
        with serving_with(stolen, port), pytest.raises(ssl.SSLCertVerificationError, match="expired"):
            wait_until(lambda: not end_seen_by_a_browser(port, center), "a browser refuses it")


def test_the_lifetime_is_kept_until_it_is_changed(program, federation):
    center = federation.center_folder("area-1")
    assert "short-lived" in program.succeed("renew", center)
    assert "--hours 0" in program.run("renew", center, "--authority").stderr
    result = program.run("renew", center, "--extend")
    assert (result.returncode, "did not take its extension" in result.stderr) == (1, True)
    assert "short-lived" not in program.succeed("renew", center, "--hours", 0)
    result = program.run("renew", center, "--keep-extending")
    assert (result.returncode, "is not short-lived" in result.stderr) == (2, True)
