"""Measures what all replicas keep for good of a snapshot, by letting the outages' detail expire at once."""

from __future__ import annotations

import argparse
import sqlite3
import sys
import time
from contextlib import closing
from pathlib import Path

from bench.cli import add_study_options, positive, rules_of, run_command, study_folder
from bench.measure import Figures, Run
from bench.workload import Workload
from harness.federation import Program, split
from harness.physics import expect
from harness.replica import Replica

QUIET_S = 8
"""Longer than the steps of an expiry take."""


def sizes(replica: Replica) -> tuple[int, int, int]:
    """Its blobs, the same in whole blocks, and its rows with those that are still in the log."""
    files = [path.stat() for path in Path(replica.data_dir).glob("blobs/*/*")]
    with closing(sqlite3.connect(f"file:{replica.data_dir}/rows.db?mode=ro", uri=True)) as rows:
        pages, page_bytes = (rows.execute(f"pragma {name}").fetchone()[0] for name in ("page_count", "page_size"))
    return sum(file.st_size for file in files), sum(file.st_blocks * 512 for file in files), pages * page_bytes


def sizes_after(run: Run, snapshots: int) -> list[int]:
    for _ in range(snapshots):
        expect(run.publish_next().solution is not None, "a snapshot was refused")
    stored = None
    while stored != (stored := sum(map(Replica.stored_bytes, run.federation.replicas))):
        time.sleep(QUIET_S)
    return [sum(column) for column in zip(*map(sizes, run.federation.replicas), strict=True)]


def measure(arguments: argparse.Namespace, scratch: Path) -> Figures:
    program, rules = Program(arguments.tieline.resolve()), rules_of(arguments)
    study = study_folder(program, arguments.study, scratch)
    federation = split(program, study, scratch / "federation", *rules.split_options(), *arguments.split)
    for settings in federation.folder.glob("centers/*/replica-*.toml"):
        settings.write_text(f"{settings.read_text()}\n[retention]\ndetail_hours = 0.0001\n")
    with federation.running():
        run = Run(study, federation, Workload(study, federation, 1), 0)
        # The latest solution keeps its detail, so both counts have one, of the same file of the study.
        files = len(list((study / "snapshots").glob("*.csv")))
        count = -(-arguments.snapshots // files) * files
        before, after = sizes_after(run, 2), sizes_after(run, count)
        blobs, blocks, rows = ((late - early) / count / 1e6 for early, late in zip(before, after, strict=True))
        return {
            "snapshots": count,
            "kept_mb_per_snapshot": blobs + rows,
            "of_which_rows_mb": rows,
            "in_whole_blocks_mb": blocks + rows,
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python3 -m bench.kept", description=__doc__)
    add_study_options(parser, "--areas", "--contingencies", "--deadline")
    parser.add_argument("--snapshots", type=positive, default=24, help="at least (%(default)s)")
    sys.exit(run_command(parser, measure))
