"""An endless run of snapshots that are all different, made from a study's few."""

from __future__ import annotations

from pathlib import Path
from typing import TypeVar

import numpy as np

from harness.case import Case
from harness.devices import NamedCase
from harness.federation import Federation

Model = TypeVar("Model", Case, NamedCase)

DRIFTING_FIELDS = ("pd", "qd", "pg", "p", "q")
CENTER_DRIFT = 0.005
ELEMENT_DRIFT = 0.01


class DriftingFile:
    """A center's snapshot file. Its loads and outputs can move; its switching stays."""

    def __init__(self, content: bytes) -> None:
        rows = [line.split(",") for line in content.decode().splitlines()]
        self._values = np.array([row[3] for row in rows if row[2] in DRIFTING_FIELDS], float)
        self._form = "".join(
            ",".join([*row[:3], "%.4f" if row[2] in DRIFTING_FIELDS else row[3]]) + "\n" for row in rows
        )

    def drifted(self, random: np.random.Generator) -> bytes:
        shift = random.uniform(-CENTER_DRIFT, CENTER_DRIFT)
        factors = 1 + shift + random.uniform(-ELEMENT_DRIFT, ELEMENT_DRIFT, len(self._values))
        return (self._form % tuple((self._values * factors).tolist())).encode()


class Workload:
    """Snapshot N takes the study's files in turn, with a drift that depends on the seed and N alone."""

    def __init__(self, study: Path, federation: Federation, seed: int) -> None:
        self._study = study
        self._seed = seed
        self._numbers = sorted(int(path.stem) for path in (study / "snapshots").glob("*.csv"))
        if not self._numbers:
            raise FileNotFoundError(f"{study} has no snapshots/N.csv")
        self._files = {
            number: {center: DriftingFile(content) for center, content in federation.snapshot_files(number).items()}
            for number in self._numbers
        }

    def _number(self, snapshot: int) -> int:
        return self._numbers[(snapshot - 1) % len(self._numbers)]

    def files(self, snapshot: int) -> dict[str, bytes]:
        random = np.random.default_rng([self._seed, snapshot])
        return {center: file.drifted(random) for center, file in self._files[self._number(snapshot)].items()}

    def case(self, model: Model, snapshot: int) -> Model:
        """The whole network as it was submitted. The study's own file goes in too, in case `split` lost a row."""
        study_file = (self._study / "snapshots" / f"{self._number(snapshot)}.csv").read_text()
        files = {int(center.removeprefix("area-")): file.decode() for center, file in self.files(snapshot).items()}
        return model.with_snapshot(study_file).with_centers(files)


class SeparateWorkload(Workload):
    """Each center's drift is drawn apart, so that a center can make its files without the others'."""

    def files(self, snapshot: int) -> dict[str, bytes]:
        return {
            center: file.drifted(np.random.default_rng([self._seed, snapshot, *center.encode()]))
            for center, file in self._files[self._number(snapshot)].items()
        }
