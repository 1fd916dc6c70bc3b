"""Where a replica listens: at a name that may move, at one of several addresses, or on a port of its own."""

import socket
import subprocess
from urllib.parse import urlsplit

from amendments import await_adoption, draft_command, write_cards
from deployment import Deployment
from namespaces import in_namespaces
from open_bugs import open_bug, promised
from raw_calls import link_to
from tiny import Network

from harness.replica import wait_until


def listens(replica, address):
    try:
        link_to(replica, address).close()
    except ConnectionRefusedError:
        return False
    return True


@in_namespaces
def test_http_outlasts_its_name_through_an_amendment_and_then_follows_it(program, tmp_path):
    hosts, draft = tmp_path / "hosts", tmp_path / "next.toml"
    hosts.write_text("127.0.0.2 console\n")
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
    named = federation.replicas.pop()
    named.set("http", f"console:{urlsplit(named.url).port}")
    federation.start([named])
    try:
        with federation.running():
            wait_until(lambda: listens(named, "127.0.0.2"), "it listens")
            hosts.write_text("")
            for replica in federation.one_per_center():
                replica.succeed("POST", "/v1/approvals", draft.read_bytes())
            await_adoption(draft, federation.replicas)
            wait_until(lambda: federation.log(named).count("event=started") == 2, "it serves under the new charter")
            assert listens(named, "127.0.0.2")
            hosts.write_text("127.0.0.3 console\n")
            wait_until(lambda: listens(named, "127.0.0.3"), "it listens at the new address")
    finally:
        federation.kill(named)


@in_namespaces
def test_the_peers_port_is_open_only_at_the_chartered_address_unless_that_is_a_gateways(program, tmp_path):
    own, office, gateway = "10.66.0.1", "10.88.0.1", "10.99.0.1"
    for address in own, office:
        subprocess.run(["ip", "address", "add", f"{address}/32", "dev", "lo"], check=True)
    study = Network().write(tmp_path / "study")

    def open_addresses(chartered):
        (folder := tmp_path / chartered).mkdir()
        (folder / "hosts").write_text(f"{chartered}\n")
        federation = Deployment(program, study, folder, "--replicas", 1, "--hosts", folder / "hosts")
        replica = federation.replicas[0]
        port = urlsplit(replica.url).port
        replica.set("http", f"127.0.0.1:{port}")
        federation.start([replica])
        try:
            wait_until(lambda: "event=started" in federation.log(replica), "it has started")
            return [address for address in (own, office) if takes_connections(address, port - 1)]
        finally:
            federation.kill(replica)

    assert open_addresses(own) == [own]
    assert open_addresses(gateway) == [own, office]


def takes_connections(address, port):
    with socket.socket() as probe:
        return probe.connect_ex((address, port)) == 0


@open_bug("console-on-its-own-port-never-moves")
def test_a_console_on_a_port_of_its_own_may_call_the_siblings(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    moved, usual, sibling = federation.centers["area-1"]
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    moved.set("http", address)
    moved.url = f"http://{address}"

    def admits(origin):
        return sibling.call("OPTIONS", "/v1/constraints", headers={"Origin": origin}).status == 200

    with federation.running():
        assert admits(usual.url)
        promised(admits(moved.url), "the sibling refuses the browser's preflight")
