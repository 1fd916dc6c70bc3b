"""One center's staff, who work as docs/joining.md tells them, in a folder that no other center sees."""

from __future__ import annotations

import json
import shutil
import socket
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from random import SystemRandom

from harness.federation import Federation, Program
from harness.replica import wait_until


def free_addresses() -> Iterator[str]:
    """Each with the next port free too, and below those that outgoing connections take."""
    for port in range(SystemRandom().randrange(12000, 19000, 2), 20000, 2):
        with suppress(OSError):
            with socket.create_server(("127.0.0.1", port)), socket.create_server(("127.0.0.1", port + 1)):
                pass
            yield f"127.0.0.1:{port}"


class ControlRoom(Federation):
    def __init__(self, program: Program, folder: Path, number: int, addresses: Iterator[str], name: str = "") -> None:
        super().__init__(program, folder)
        self.number, self.name = number, name or f"area-{number}"
        self.center = folder / "centers" / self.name
        self.card, self.charter = self.center / "card.toml", folder / "federation.toml"
        self.addresses = addresses
        self.model_version: str | None = None

    def init(self, files: Path) -> None:
        replicas = [word for _ in range(3) for word in ("--replica", next(self.addresses))]
        model = ("--model", files / "model.m", "--contingencies", files / "contingencies.csv")
        self.program.succeed("init", self.folder, "--name", self.name, "--id", self.number, *model, *replicas)

    def start(self, *options: object) -> None:
        """Every folder's replicas are on this machine, so `up` is told whose to start."""
        self.up("--only", self.name, *options)

    def declare(self, files: Path) -> None:
        for name in ("model.m", "contingencies.csv"):
            shutil.copy(files / name, self.center)
        self.program.succeed("card", self.center)

    def load(self) -> None:
        model = ("--model", self.center / "model.m", "--contingencies", self.center / "contingencies.csv")
        answer = self.program.succeed("submit", self.center, *model, "--json")
        self.model_version = json.loads(answer)["model_version"]

    def place(self, replica: int) -> None:
        self.program.succeed("place", self.center, replica, next(self.addresses))

    def approve(self, amendment: Path, *options: str) -> str:
        return self.program.succeed("approve", self.center, amendment, *options)

    def await_charter(self, amendment: Path) -> None:
        wait_until(lambda: self.charter.read_text() == amendment.read_text(), f"{self.name} has saved the charter")

    def restart_in_turn(self) -> None:
        for index in range(len(self.replicas)):
            self.kill(self.replicas[index])
            self.start()
