"""Founders whose charters differ only in an address."""

import tomllib

import pytest
from deployment import Deployment
from open_bugs import promised, within
from tiny import Network

from harness.replica import PATIENCE_S


@pytest.fixture
def federation(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    federation.move_to_own_folders("area-2")
    yield federation
    federation.down()


def start_on_two_charters(federation):
    text = federation.charter.read_text()
    address = tomllib.loads(text)["centers"][0]["replicas"][2]
    other = text.replace(address, address.replace("127.0.0.1", "127.0.0.2"))
    for replica in federation.centers["area-2"]:
        (replica.folder.parents[1] / "federation.toml").write_text(other)
    federation.start(federation.replicas)

    def is_told():
        return "(the addresses of area-1)" in federation.program.run("status", federation.replicas[-1].folder).stdout

    promised(within(PATIENCE_S, is_told), "status does not say that the charters differ")


def test_charters_that_differ_found_nothing(federation):
    start_on_two_charters(federation)
    promised(not federation.is_healthy_within(12), "they have founded a federation on two charters")


def test_a_federation_that_has_run_is_not_parted_and_takes_an_empty_disk_back(federation):
    federation.up()
    federation.must_publish(1)
    federation.down()
    federation.wipe(federation.replicas[3])
    start_on_two_charters(federation)
    assert federation.is_healthy_within(PATIENCE_S)
    federation.must_publish(2)
