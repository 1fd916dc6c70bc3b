"""`bench.commands` runs, and leaves nothing out."""

import json
import re
from pathlib import Path

import tieline
from bench.commands import Tour

OPENAPI = json.loads((Path(__file__).parents[2] / "src/api/openapi.json").read_text())


def test_it_times_every_command_and_call(program, tmp_path):
    sizes = "--areas", 2, "--buses", 120, "--ties", 5, "--contingencies", 20
    timed = {re.split(r"[,?]| --", name)[0] for name in Tour(program, tmp_path, sizes, ()).measure()}
    commands = set(re.findall(r"^  ([a-z]+)  ", program.succeed("--help"), re.M))
    calls = {f"{method.upper()} {path}" for path, methods in OPENAPI["paths"].items() for method in methods}
    calls = {call.replace("{id}", "ID") for call in calls if not call.startswith("PARAMETERS")}
    methods = {f"Client.{name}" for name in vars(tieline.Client) if not name.startswith("_")}
    assert "verify" in commands
    assert (commands | calls | methods) - timed == {"Client.from_folder", "Client.close"}
