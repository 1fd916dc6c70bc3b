"""The center that a feed serves. Its tokens, addresses and charter may change while the importer runs."""

from __future__ import annotations

import tempfile
import tomllib
import warnings
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any, Literal, TypeVar

from tieline.client import Client
from tieline.importer.center_files import MODEL, OUTAGES
from tieline.importer.refusal import BadInput
from tieline.replicas import UNAUTHORIZED, Refused, Unavailable

Role = Literal["submit", "admin"]
Result = TypeVar("Result")


class Center:
    def __init__(self, folder: Path) -> None:
        self._folder, self._latest = folder, 0
        try:
            self._clients: dict[Role, Client] = {
                "admin": Client.from_folder(folder, "admin"),
                "submit": Client.from_folder(folder),
            }
        except ValueError as error:
            raise BadInput(str(error)) from error

    def settings(self) -> Any:
        return self.charter()["settings"]

    def charter(self) -> dict[str, Any]:
        file = min(self._folder.glob("replica-*.toml"), default=self._folder / "replica-0.toml")
        replica = tomllib.loads(file.read_text("utf-8-sig"))
        return tomllib.loads((self._folder / replica["federation"]).read_text("utf-8-sig"))

    def latest_solution(self) -> int:
        """Its ID, or 0. A replica that lags does not set it back."""
        if latest := self._call("submit", Client.status)["latest"]:
            self._latest = max(self._latest, latest["snapshot"])
        return self._latest

    def active_protocol(self) -> int | None:
        active: int | None = self._call("submit", Client.status)["protocol"]["active"]
        return active

    def register(self, contents: dict[str, bytes], newest: bool) -> str:
        with tempfile.TemporaryDirectory(prefix=".import-", dir=self._folder) as scratch, warnings.catch_warnings():
            warnings.simplefilter("ignore")  # The center's remarks are those of `tieline check`.
            for name, content in contents.items():
                Path(scratch, name).write_bytes(content)
            case, outages = Path(scratch, MODEL), Path(scratch, OUTAGES)
            return str(self._call("admin", lambda client: client.register_model(case, outages, newest=newest)))

    def submit(self, snapshot: int, readings: str, measured_at: datetime, version: str) -> None:
        with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
            file.write(readings)
            file.flush()
            self._call(
                "submit",
                lambda client: client.submit(snapshot, file.name, measured_at=measured_at, model_version=version),
            )

    def _call(self, role: Role, call: Callable[[Client], Result]) -> Result:
        """A client serves until it fails: it knows which replica answers, and a new token may not count yet."""
        if is_fresh := role not in self._clients:
            self._clients[role] = Client.from_folder(self._folder, role)
        try:
            return call(self._clients[role])
        except Unavailable:
            self._clients.pop(role).close()
            raise
        except Refused as refusal:
            if refusal.status != UNAUTHORIZED:
                raise
            self._clients.pop(role).close()
            if is_fresh:
                raise Unavailable(f"{refusal}; put the center's present tokens into {self._folder}") from refusal
        return self._call(role, call)
