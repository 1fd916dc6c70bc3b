"""A federation whose replicas are started one by one from their settings, as a service manager does it."""

import hashlib
import json
import os
import re
import shutil
import signal
import ssl
import tomllib
from contextlib import closing
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

from namespaces import mount_disk
from open_bugs import within

from harness.federation import Federation, now
from harness.replica import PATIENCE_S, Replica, at_once

NO_ANSWER = 0


class Installed(Replica):
    """Called with the admin token."""

    def __init__(self, program, settings):
        self.settings, self.folder = settings, settings.parent
        values = tomllib.loads(settings.read_text())
        scheme = "http" if values["http"].startswith("127.") else "https"
        token = (self.folder / "keys/admin.token").read_text().strip()
        url, data_dir = f"{scheme}://{values['http']}", str(self.folder / values["data_dir"])
        command = [str(program.path), "node", "--config", str(settings)]
        super().__init__(values["center"], values["replica"], 0, url, token, data_dir, command)
        self.set("threads", 2)

    def set(self, key, value):
        """From its next start."""
        others = re.sub(rf"(?m)^{key} = .*\n", "", self.settings.read_text())
        self.settings.write_text(f"{key} = {json.dumps(value)}\n{others}")

    def connect(self):
        if self.url.startswith("http:"):
            return super().connect()
        trust = ssl.create_default_context(cafile=self.folder / "keys/authority.pem")
        return HTTPSConnection(urlsplit(self.url).netloc, timeout=PATIENCE_S + 10, context=trust)

    def try_submit(self, snapshot, measured_at, body, timeout_s, query=""):
        """The status of one attempt."""
        path = f"/v1/snapshots/{snapshot}?measured_at={measured_at}{query}"
        with closing(self.connect()) as connection:
            connection.timeout = timeout_s
            try:
                connection.request("PUT", path, body, {"Authorization": f"Bearer {self.token}"})
                return connection.getresponse().status
            except (OSError, HTTPException):
                return NO_ANSWER

    def model(self):
        named = self.folder / "model.csv"
        return (named if named.exists() else self.folder / "model.m").read_text()

    def post_model(self, case):
        files = {"case": case, "contingencies": (self.folder / "contingencies.csv").read_text()}
        return "POST", "/v1/models", json.dumps(files).encode()

    def load_model(self, case):
        return self.succeed(*self.post_model(case)).json()["model_version"]

    def position(self):
        return self.get("/v1/status")["position"]

    def blobs(self):
        return list(Path(self.data_dir).glob("blobs/*/*"))

    def pause(self):
        os.kill(self.pid, signal.SIGSTOP)

    def is_paused(self):
        """Its threads run on until one of them has been scheduled to take the signal."""
        try:
            return all("\nState:\tT" in each.read_text() for each in Path(f"/proc/{self.pid}/task").glob("*/status"))
        except OSError:  # A thread has ended meanwhile.
            return False

    def resume(self):
        os.kill(self.pid, signal.SIGCONT)


class Deployment(Federation):
    def __init__(self, program, study, folder, *split_options):
        super().__init__(program, folder / "federation")
        program.succeed("split", study, self.folder, *split_options)
        found = [Installed(program, path) for path in self.folder.glob("centers/*/replica-*.toml")]
        self.replicas = sorted(found, key=lambda replica: (center_number(replica), replica.replica))
        self.charter = self.folder / "federation.toml"
        self.model_versions = {}

    def up(self):
        self.restart(self.replicas)
        versions = at_once(self.one_per_center(), lambda replica: replica.load_model(replica.model()))
        self.model_versions = dict(zip(self.centers, versions, strict=True))

    def await_token_lists(self):
        """For up to 200 ms after it is healthy, a replica may not vouch for its list, and calls on tokens get 503."""
        for replica in self.centers["area-1"]:
            replica.get("/v1/tokens")

    def down(self):
        self.kill(*self.replicas)

    def kill(self, *replicas):
        for replica in replicas:
            replica.hang_up()
        victims = [child for child in self._children if child.pid in {replica.pid for replica in replicas}]
        for child in victims:
            if child.poll() is None:
                self._killed.add(child.pid)
            child.kill()
        for child in victims:
            child.wait()

    def wipe(self, *replicas):
        self.kill(*replicas)
        for replica in replicas:
            shutil.rmtree(replica.data_dir)

    def is_healthy_within(self, limit_s):
        return within(limit_s, lambda: all(replica.is_healthy() for replica in self.replicas))

    def keep_data_in_memory(self):
        """Before the start, and `in_namespaces`. A long history is then quick to make."""
        for center in self.centers:
            mount_disk(self.center_folder(center) / "data", "size=1g")

    def log(self, replica):
        return (self.folder / f"restarted-{replica.center}-{replica.replica}.log").read_text()

    def center_folder(self, center):
        return self.folder / "centers" / center

    def readings(self, center):
        return (self.center_folder(center) / "snapshots/1.csv").read_bytes()

    def submit(self, snapshot, through, measured_at=None, number=1):
        """The centers' files `number`."""
        measured_at, files = measured_at or now(), self.snapshot_files(number)
        at_once(through, lambda replica: replica.submit(snapshot, measured_at, files[replica.center]))

    def decide(self, snapshot, through=()):
        """Every center submits. Gives the outcome."""
        through = through or self.one_per_center()
        self.submit(snapshot, through)
        first, *_ = at_once(through, lambda replica: replica.outcome(snapshot))
        return first

    def must_publish(self, snapshot, through=()):
        outcome = self.decide(snapshot, through)
        assert outcome["state"] == "published", outcome

    def publish_first(self, snapshot=1):
        """Gives the ID. On a busy machine a short deadline may take several."""
        return next(each for each in range(snapshot, snapshot + 10) if self.decide(each)["state"] == "published")

    def in_order(self, snapshot):
        """The replicas, by the rendezvous hash that gives them their turns."""

        def weight(replica):
            return hashlib.sha256(f"{snapshot} {center_number(replica)} {replica.replica}".encode()).digest()

        return sorted(self.replicas, key=weight)

    def pack(self, center, index, machine):
        """A replica in a folder of its own, apart from the operator's."""
        self.program.succeed("pack", self.center_folder(center), index, machine)
        return Installed(self.program, machine / f"centers/{center}/replica-{index}.toml")

    def move_to_own_folders(self, *centers):
        """Before the start."""
        for place, replica in enumerate(self.replicas):
            if replica.center in centers:
                machine = self.folder.with_name(f"machine-{replica.center}-{replica.replica}")
                self.replicas[place] = self.pack(replica.center, replica.replica, machine)


def center_number(replica):
    return int(replica.center.removeprefix("area-"))


def synth(program, folder, sizes):
    program.succeed("synth", folder / "study", "--snapshots", 1, *sizes.split())
    return folder / "study"


def with_rows(model, table, edit):
    """The model's text, after `edit` has changed one table's rows, which are lists of cells."""
    block = re.search(rf"mpc\.{table}\s*=\s*\[(.*?)\]", model, re.S)
    rows = [row.split() for row in block[1].split(";") if row.strip()]
    edit(rows)
    return model[: block.start(1)] + "\n" + "".join(" ".join(row) + ";\n" for row in rows) + model[block.end(1) :]
