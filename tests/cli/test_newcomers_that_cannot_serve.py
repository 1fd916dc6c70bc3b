"""A lone replica's new sibling starts last with the old charter, behind a firewall that the manual allows."""

import re
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

from amendments import approve, draft_command, write_cards
from deployment import Deployment
from namespaces import in_namespaces
from open_bugs import promised, within
from tiny import Network
from wide_area import WideArea

from history import machines


@in_namespaces
def test_a_center_serves_though_its_new_replica_reaches_no_http_port(program, tmp_path):
    draft, host = tmp_path / "next.toml", machines.address(2)
    with WideArea(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        lone = federation.replicas[0]
        machines.add_machines(range(2, 3))
        firewall = f"ip rule add priority 1 from {host} ipproto tcp dport {urlsplit(lone.url).port} blackhole"
        subprocess.run(firewall.split(), check=True)
        cards = write_cards(federation)
        program.succeed("place", lone.folder, 1, f"{host}:7000")
        program.succeed(*draft_command(federation, cards, draft))
        assert [approve(federation, each, draft).returncode for each in federation.centers] == [0, 0]

        new = federation.pack("area-1", 1, tmp_path / "new")
        with subprocess.Popen(["nsenter", "--net=/run/netns/m2", *new.command]) as process:
            try:
                within(15, lambda: "revision=1" in federation.log(lone) and not lone.is_healthy())
                promised(within(20, lone.is_healthy), "the center has grown, and its new replica never hears of that")
                federation.must_publish(1)
            finally:
                process.kill()


def test_a_new_replica_tries_its_port_and_its_folder_before_it_waits(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        with socket.create_server(("127.0.0.1", 0)) as taken:
            port = taken.getsockname()[1]
            program.succeed("place", federation.replicas[0].folder, 1, f"127.0.0.2:{port}")
            new = federation.pack("area-1", 1, tmp_path / "new")
            new.settings.write_text(re.sub(r"(?m)^http = .*", f'http = "127.0.0.1:{port}"', new.settings.read_text()))

            def complaint():
                return subprocess.run(new.command, capture_output=True, text=True, timeout=30, check=False).stderr

            assert "cannot listen for clients" in complaint()
        Path(new.data_dir).parent.mkdir(parents=True, exist_ok=True)
        Path(new.data_dir).touch()
        assert "cannot use the data folder" in complaint()
