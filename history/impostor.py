"""A replica that claims a member's name and address, with a certificate that this member never issued."""

from __future__ import annotations

import re
import shutil
import subprocess
import time
import tomllib

from harness.processes import spawn
from history.client import Node
from history.machines import Machine
from history.record import now_s

AUTHORITY = re.compile(r"(?s)-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----")


class Impostor:
    def __init__(self, victim: Machine, signer: str | None) -> None:
        """`signer` is the center whose authority certifies it, or None for a stranger's."""
        self._victim, name = victim, victim.node.center
        self._folder = victim.federation.parent / "impostor"
        self._center = self._folder / "centers" / name
        shutil.rmtree(self._folder, ignore_errors=True)
        charter = (victim.federation / "federation.toml").read_text()
        centers = {center["name"]: center for center in tomllib.loads(charter)["centers"]}
        replicas = [word for address in centers[name]["replicas"] for word in ("--replica", address)]
        model = victim.federation / "centers" / name / "model.m"
        self._tieline("init", self._folder, "--name", name, "--id", centers[name]["id"], "--model", model, *replicas)
        shutil.copy(model.parent / "keys/center.key", self._center / "keys")
        # Its own charter must name its authority, or it would not even start.
        claims = {centers[name]["authority"].strip(): self._authority()}
        if signer:
            claims[centers[signer]["authority"].strip()] = self._authority()
            for file in ("authority.pem", "authority.key"):
                shutil.copy(victim.federation / "centers" / signer / "keys" / file, self._center / "keys")
            claims[centers[name]["authority"].strip()] = self._authority()
            self._tieline("renew", self._center)
        (self._folder / "federation.toml").write_text(AUTHORITY.sub(lambda pem: claims.get(pem[0], pem[0]), charter))

    def _authority(self) -> str:
        return (self._center / "keys/authority.pem").read_text().strip()

    def _tieline(self, *words: object) -> None:
        subprocess.run([self._victim.program, *map(str, words)], check=True, stdout=subprocess.DEVNULL)

    def intrude(self, seconds: float) -> list[str]:
        """Runs it for so long once it answers, and says what it got."""
        real, log_path = self._victim.node, self._folder / "log"
        node = Node(self._folder, real.center, real.replica, real.url)
        with log_path.open("wb") as log:
            command = self._victim.command(self._center / f"replica-{real.replica}.toml")
            process = spawn(command, log)
        give_up_s = now_s() + 60
        while "event=started" not in log_path.read_text() and process.poll() is None and now_s() < give_up_s:
            time.sleep(0.05)
        time.sleep(seconds)
        gains = {
            "became healthy": node.is_healthy(),
            "was sent the center's data": any(self._center.glob("data/*/blobs/*/*")),
            "did not run, and so proves nothing": process.poll() is not None,
        }
        process.kill()
        process.wait()
        last_line = log_path.read_text().splitlines()[-1:]
        return [f"an impostor as {real.name} {gain}: {last_line}" for gain, holds in gains.items() if holds]
