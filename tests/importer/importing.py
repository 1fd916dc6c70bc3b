"""What the importer's tests share."""

import json
import os
import queue
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.federation import split
from harness.replica import PATIENCE_S


def write_networks(program, folder):
    python = program.importers_python
    assert python.exists(), "run: make importer"
    subprocess.run([python, Path(__file__).with_name("write_networks.py"), folder], check=True, timeout=PATIENCE_S)
    return folder


@contextmanager
def published(program, study, *options):
    """The study's running federation, with snapshot 1 published."""
    with split(
        program, study, study.with_name(f"{study.name}-federation"), "--replicas", 1, *options
    ).running() as federation:
        outcome = federation.publish(1, federation.snapshot_files(1)).outcome
        assert outcome["state"] == "published", outcome
        yield federation


def imported(program, file, content, *options):
    file.write_bytes(content)
    program.succeed("import", file, study := file.with_name(f"study-{file.stem}"))
    return published(program, study, *options)


def areas(federation, snapshot=1):
    return [replica.get(f"/v1/solutions/{snapshot}/area") for replica in federation.one_per_center()]


def flows_in(results):
    """By name, the power into each branch at its from end, and into each tie at a center's own end."""
    flows = {}
    for area in results:
        flows |= {each["name"]: [each["p_from_mw"], each["q_from_mvar"]] for each in area["branches"]}
        flows |= {each["name"]: [each["p_mw"], each["q_mvar"]] for each in area["ties"] if each["from_bus"] is not None}
    return flows


def assert_flows(found, expected_file):
    expected = json.loads(expected_file.read_text())
    assert expected
    wrong = {
        name: (found.get(name), flow)
        for name, flow in expected.items()
        if found.get(name) != pytest.approx(flow, abs=0.02)
    }
    assert not wrong, wrong


class Watcher:
    """A running importer, and what it says."""

    def __init__(self, program, network, center, exports, *options):
        self.exports, self.said = exports, []
        exports.mkdir(exist_ok=True)
        self._start([program.path, "import", network, center, "--watch", exports, *options])

    def _start(self, command):
        self._lines = queue.Queue()
        self._process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        threading.Thread(target=self._listen, args=(self._process, self._lines), daemon=True).start()

    @staticmethod
    def _listen(process, heard):
        with process.stdout as lines:
            for line in lines:
                heard.put(line)
        heard.put(None)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._process.terminate()
        self._process.wait(PATIENCE_S)

    def wait_for(self, *words):
        """The next line with one of them."""
        while (line := self._lines.get(timeout=PATIENCE_S)) is not None:
            self.said.append(line)
            if any(word in line for word in words):
                return line
        raise AssertionError(f"the importer ended after: {self.said}")

    def command_line(self):
        return Path(f"/proc/{self._process.pid}/cmdline").read_text()

    def restart(self):
        """With the same command, after a kill."""
        self.kill()
        self._start(self._process.args)

    def kill(self):
        self._process.kill()
        self._process.wait(PATIENCE_S)

    def hand(self, name, content, ahead_s=0):
        """An export, all at once."""
        draft = self.exports / f".{name}"
        draft.write_bytes(content)
        if ahead_s:
            os.utime(draft, (time.time() + ahead_s,) * 2)
        draft.rename(self.exports / name)

    def take(self, name, content, ahead_s=0):
        """Hands it an export, and gives its verdict."""
        self.hand(name, content, ahead_s)
        return self.wait_for("submitted", "refused")
