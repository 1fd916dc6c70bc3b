"""One importer that stays running, for tests that look at many small models and need no solution."""

import csv
import json
import subprocess
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest
from cgmes_case import Case, packed


@dataclass
class Read:
    said: str
    text: str | None = None
    """None if the file was refused."""
    outages: str = ""

    def rows(self, table):
        assert self.text, self.said
        rows = self.text.partition(f"\n[{table}]\n")[2].partition("\n[")[0]
        return list(csv.DictReader(rows.splitlines()))

    def row(self, table, name):
        return next(row for row in self.rows(table) if row["name"] == name)

    def numbers(self, table, name, *columns):
        return pytest.approx([float(self.row(table, name)[column]) for column in columns], abs=1e-6)

    def name(self, table, number):
        return next(row["name"] for row in self.rows(table) if row["number"] == number)

    def limits(self, branch, table="branch"):
        """By end, unit and duration."""
        own = (row for row in self.rows("limit") if row["branch"] == self.row(table, branch)["number"])
        return {(row["end"], row["unit"], float(row["duration_s"])): float(row["value"]) for row in own}

    def step(self, tap, column):
        """At the tap's position."""
        place = self.row("tap", tap)["number"], self.row("tap", tap)["position"]
        return next(float(row[column]) for row in self.rows("tap_step") if (row["tap"], row["position"]) == place)

    def outage_ids(self):
        return {row["id"] for row in csv.DictReader(self.outages.splitlines())} - {"end"}

    def refuses(self, *words):
        return self.text is None and all(word in self.said for word in words)

    def lists(self, *words):
        return bool(self.text) and any(all(word in line for word in words) for line in self.said.splitlines())


def content_of(export):
    export = export.files() if isinstance(export, Case) else export
    return packed(export) if isinstance(export, dict) else export


@contextmanager
def reader(program, folder):
    """It takes exports in turn, each a case, files by name or bytes, and gives what became of the last."""
    command = [program.importers_python, Path(__file__).with_name("read_models.py")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as importer:

        def read(*exports, **options):
            files = [folder / str(index) for index in range(len(exports))]
            for file, export in zip(files, exports, strict=True):
                file.write_bytes(content_of(export))
            print(json.dumps([list(map(str, files)), options]), file=importer.stdin, flush=True)
            answer = json.loads(importer.stdout.readline())
            assert "failure" not in answer, answer
            return Read(**answer)

        yield read
