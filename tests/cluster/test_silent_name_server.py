"""A peer whose name no longer resolves, because the name server has stopped answering."""

import socket
import subprocess
import sys
import time
from pathlib import Path

import isolated

from harness.replica import wait_until

NAMES = ("first", "second", "third")
LAST_PORT = "7004"
# A lookup then takes 150 s, which is longer than any wait here.
RESOLVER = "nameserver 127.0.0.53\noptions timeout:30 attempts:5\n"


def known(names):
    Path("etc-hosts").write_text("".join(f"10.113.0.1 {name}\n" for name in names))


def count(event):
    return Path("log").read_text().count(event)


def cut_from_the_last(program, study):
    """Gives the first replica, once it has lost its connection to the last and has asked for that one's name."""
    name_server = socket.socket(type=socket.SOCK_DGRAM)
    subprocess.run("ip link set lo up && ip addr add 10.113.0.1/32 dev lo", shell=True, check=True)
    name_server.bind(("127.0.0.53", 53))
    name_server.settimeout(60)
    known(NAMES)
    Path("resolver").write_text(RESOLVER)
    subprocess.run(
        "mount --bind etc-hosts /etc/hosts && mount --bind resolver /etc/resolv.conf", shell=True, check=True
    )
    Path("hosts").write_text("\n".join(NAMES))
    split = [program, "split", study, "federation", "--hosts", "hosts", "--replicas", "1", "--base-port", "7000"]
    subprocess.run(split, check=True)
    with Path("log").open("a") as log:
        settings = sorted(Path("federation").glob("centers/*/replica-0.toml"))
        first, *_ = [subprocess.Popen([program, "node", "--config", each], stderr=log) for each in settings]
    wait_until(lambda: count("event=ready") == 3 and count("area-1/0 event=connected") == 2, "all are connected")
    known(NAMES[:-1])
    time.sleep(1.1)  # A name is looked up at most once a second.
    cut = f"table ip faults {{ chain cut {{ type filter hook input priority 0; tcp dport {LAST_PORT} drop; }}; }}"
    subprocess.run(["nft", cut], check=True)
    wait_until(lambda: count("area-1/0 event=disconnected peer=area-3/0"), "the connection is given up")
    name_server.recv(512)
    time.sleep(1)
    return first, name_server


def redial(program, study):
    _, name_server = cut_from_the_last(program, study)
    with name_server:
        subprocess.run(["nft", "delete table ip faults"], check=True)
        wait_until(lambda: count("area-1/0 event=connected peer=area-3/0") == 2, "it has connected again")


def stop(program, study):
    first, name_server = cut_from_the_last(program, study)
    with name_server:
        first.terminate()
        assert first.wait(60) == 0


def test_the_last_known_address_is_dialled_meanwhile(program, study, tmp_path):
    isolated.run(sys.executable, __file__, "redial", program.path, study, folder=tmp_path)


def test_the_end_of_a_run_does_not_wait_for_the_lookup(program, study, tmp_path):
    isolated.run(sys.executable, __file__, "stop", program.path, study, folder=tmp_path)


if __name__ == "__main__":
    {"redial": redial, "stop": stop}[sys.argv[1]](*sys.argv[2:])
