"""Founders whose charters differ only in an address."""

import tomllib

from deployment import Deployment
from open_bugs import promised, within
from tiny import Network

from harness.replica import PATIENCE_S


def test_status_tells_of_a_charter_with_another_address(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    federation.move_to_own_folders("area-2")
    text = federation.charter.read_text()
    address = tomllib.loads(text)["centers"][0]["replicas"][2]
    other = text.replace(address, address.replace("127.0.0.1", "127.0.0.2"))
    for replica in federation.centers["area-2"]:
        (replica.folder.parents[1] / "federation.toml").write_text(other)
    federation.start(federation.replicas)
    try:
        is_told = within(8, lambda: "differs" in program.run("status", federation.replicas[-1].folder).stdout)
        promised(is_told, "status does not say that the charters differ")
        assert federation.is_healthy_within(PATIENCE_S)
        assert "(the addresses of area-1)" in program.run("status", federation.replicas[-1].folder).stdout
    finally:
        federation.down()
