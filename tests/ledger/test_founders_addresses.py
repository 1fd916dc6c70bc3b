"""Founders whose charters differ only in an address."""

import tomllib

import pytest
from deployment import Deployment
from open_bugs import open_bug, promised, within
from tiny import Network

from harness.replica import PATIENCE_S


@pytest.fixture
def federation(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    federation.move_to_own_folders("area-2")
    text = federation.charter.read_text()
    address = tomllib.loads(text)["centers"][0]["replicas"][2]
    other = text.replace(address, address.replace("127.0.0.1", "127.0.0.2"))
    for replica in federation.centers["area-2"]:
        (replica.folder.parents[1] / "federation.toml").write_text(other)
    federation.start(federation.replicas)
    try:
        yield federation
    finally:
        federation.down()


def test_status_tells_of_a_charter_with_another_address(program, federation):
    is_told = within(8, lambda: "differs" in program.run("status", federation.replicas[-1].folder).stdout)
    promised(is_told, "status does not say that the charters differ")
    assert federation.is_healthy_within(PATIENCE_S)
    assert "(the addresses of area-1)" in program.run("status", federation.replicas[-1].folder).stdout


@open_bug("founders-with-other-addresses-are-not-refused")
def test_charters_that_differ_found_nothing(federation):
    promised(not federation.is_healthy_within(PATIENCE_S), "they have founded a federation on two charters")
