"""One file becomes a study's folder, or the files that a center is founded on. All is written, or nothing."""

from __future__ import annotations

import subprocess
import tempfile
from pathlib import Path

from tieline.importer.lists import outage_list
from tieline.importer.model import Model
from tieline.importer.options import Options
from tieline.importer.reader import Reader
from tieline.importer.refusal import BadInput
from tieline.importer.snapshot import snapshot_text

COUNTED = {"bus": "buses and nodes", "switch": "switches", "branch": "branches", "gen": "units", "load": "loads"}


def summary(model: Model) -> str:
    return ", ".join(f"{model.count(table)} {what}" for table, what in COUNTED.items())


def write_folder(program: Path, network: Path, folder: Path, outages: Path | None, options: Options) -> Model:
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise BadInput(f"{folder} exists, and is not replaced")
    reader = Reader(options)
    model = reader.read(network, check_balance=True)
    listed_outages, model = outage_list(outages, model, reader.raw_case, options)
    folder.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=".import-", dir=folder.parent) as scratch:
        draft = Path(scratch) / "draft"
        case, contingencies = draft / ("model.csv" if options.own else "case.csv"), draft / "contingencies.csv"
        (draft / "snapshots").mkdir(parents=True)
        case.write_text(model.text(), "utf-8")
        contingencies.write_bytes(listed_outages)
        state = snapshot_text(model, model) if options.own else "table,element,field,value\nend,,,\n"
        (draft / "snapshots/1.csv").write_text(state)
        sources = {
            str(case): f"the model of {network}",
            str(contingencies): str(outages or f"the outages of {network}"),
        }
        _run(sources, program, "check", case, "--contingencies", contingencies)
        if not options.own:
            _run(sources, program, "convert", case, draft / "case.m")
        draft.rename(folder.resolve())
    return model


def _run(sources: dict[str, str], *command: str | Path) -> None:
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", check=False)
    if result.returncode != 0:
        message = result.stderr.strip().removeprefix("tieline: ")
        for draft, source in sources.items():
            message = message.replace(draft, source)
        raise BadInput(message)
