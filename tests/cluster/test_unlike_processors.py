"""Replicas of one center differ in their instruction sets, and are killed in mid-solve."""

import os
import signal
import threading
from dataclasses import replace
from pathlib import Path

import numpy as np
from built import TIELINE
from steps import check, publish

from harness.case import read_case, write_case
from harness.federation import split

MOMENTS = 8
OLDER_PROCESSOR = TIELINE.with_name("older_processor.so")


def add_couplers(path):
    """Makes two bus couplers of a tie, so that the two kinds of processor differ in the equivalents' last bits."""
    case = read_case(path)
    start, end = case.positions(case.branch["from"]), case.positions(case.branch["to"])
    ties = np.flatnonzero(case.bus["area"][start] != case.bus["area"][end])
    tie = min(ties, key=lambda row: abs(case.bus["va"][start[row]] - case.bus["va"][end[row]]))
    for name, value in {"r": 0, "x": 1e-5, "b": 0}.items():
        case.branch[name][tie] = value
    write_case(
        replace(case, branch={name: np.append(column, column[tie]) for name, column in case.branch.items()}), path
    )


def test_every_outage_is_right_after_a_kill(program, tmp_path):
    study = tmp_path / "study"
    sizes = "--areas 3 --buses 450 --ties 14 --contingencies 60 --snapshots 2"
    program.succeed("synth", study, *sizes.split())
    add_couplers(study / "case.m")
    older = os.environ | {"LD_PRELOAD": str(OLDER_PROCESSOR)}
    with split(program, study, tmp_path / "federation").running() as federation:

        def restart(index):
            replicas = [each[index] for each in federation.centers.values()]
            for replica in replicas:
                federation.kill(replica)
            federation.restart(replicas, older if index == 1 else None)
            return replicas

        for replica in restart(1):
            assert OLDER_PROCESSOR.name in Path(f"/proc/{replica.pid}/maps").read_text()
        through = [each[2] for each in federation.centers.values()]
        usual_s = min(federation.publish(each, federation.snapshot_files(1), through).latency_s for each in (1, 2))
        for moment in range(MOMENTS):
            index, number = moment % 2, 1 + moment // 2 % 2
            strikes = [
                threading.Timer(usual_s * (0.3 + 0.5 * moment / MOMENTS), os.kill, (each[index].pid, signal.SIGKILL))
                for each in federation.centers.values()
            ]
            for strike in strikes:
                strike.start()
            assessment = publish(federation, 3 + moment, number, through)
            for strike in strikes:
                strike.join()
            check(assessment, study, number, sample=60)
            restart(index)
