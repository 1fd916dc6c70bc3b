"""HTTP at a host's name, which may stop resolving or get another address."""

import subprocess
from urllib.parse import urlsplit

from amendments import await_adoption, draft_command, write_cards
from deployment import Deployment
from namespaces import in_namespaces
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
