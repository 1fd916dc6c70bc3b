"""python3 -m history: see history/README.md."""

from __future__ import annotations

import argparse
import json
import os
import random
import shlex
import signal
import subprocess
import sys
import threading
from pathlib import Path

from history import machines, schedule
from history.client import read_nodes
from history.record import Fault, Record, now_s
from history.workload import Pace, loaded

SMALL_STUDY = "--areas 4 --buses 600 --ties 20 --contingencies 40 --snapshots 4"


def _path(text: str) -> Path:
    return Path(text).resolve()


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m history")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a federation here, load it, strike it, and check the record")
    run.add_argument("folder", type=_path, help="a new folder, for the study, the federation and the record")
    run.add_argument("--tieline", type=_path, default=Path(__file__).resolve().parents[1] / "build/bin/tieline")
    run.add_argument("--synth", default=SMALL_STUDY, help="options of `tieline synth`; '' for Tidewater size")
    run.add_argument("--study", type=_path, help="a study to use in place of a synthetic one")
    run.add_argument("--replicas", type=int, choices=(3, 5), default=3)
    run.add_argument("--hubs", help="as for `tieline split`")
    run.add_argument("--deadline", type=float, default=6)
    run.add_argument("--round-trip", type=float, default=0, help="between any two replicas, in milliseconds")
    run.add_argument("--grace", type=float, help="the replicas' grace_s; by default their own")
    run.add_argument("--silence", type=float, default=30, help="the longest silence beside a lost disk, in seconds")
    run.add_argument("--seconds", type=float, help="by default, until each fault has struck once")
    run.add_argument("--faults", nargs="+", choices=schedule.EPISODES, default=schedule.NAMES, metavar="NAME")
    only_if_named = schedule.MISHAPS + schedule.DATABASE_MISHAPS + schedule.TROUBLES
    run.epilog = f"Faults: {', '.join(schedule.NAMES)}. Only if named: {', '.join(only_if_named)}."
    record = commands.add_parser("record", help="load a new federation that already runs, anywhere")
    record.add_argument("federation", type=_path, help="the folder that `split` wrote, with every center")
    record.add_argument("record", type=_path, help="a new folder")
    record.add_argument("--nodes", type=_path, nargs="+", default=[], help="nodes.json files; by default the settings")
    record.add_argument("--seconds", type=float, required=True, help="or until SIGUSR1; faults must end by then")
    record.add_argument("--outside-faults", choices=("none", "minority", "any"), default="none")
    for command in (run, record):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--period", type=float, default=0.2, help="least seconds between snapshots")
        command.add_argument("--inspect-every", type=int, default=1, help="record all voltages of every Nth snapshot")
        command.add_argument("--strained", action="store_true", help="a base case may truly end `diverged`")
        command.add_argument("--studies", action="store_true", help="every center also asks for studies")
    check = commands.add_parser("check", help="test a record against the promises")
    for name in ("study", "federation", "record"):
        check.add_argument(name, type=_path)
    check.add_argument("--faults", dest="noted", type=_path, help="outside faults, as a line of JSON for each")
    return parser.parse_args()


def _pace(options: argparse.Namespace) -> Pace:
    return Pace(options.seed, options.period, options.inspect_every, strained=options.strained, studies=options.studies)


def _record(options: argparse.Namespace) -> None:
    nodes, is_over = read_nodes(options.federation, options.nodes), threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: is_over.set())
    with loaded(options.federation, nodes, options.record, _pace(options)) as workload:
        print("The load has begun", flush=True)
        fault = Fault(f"outside, {options.outside_faults}", now_s(), struck=[node.name for node in nodes])
        if options.outside_faults == "any":
            fault.may_miss, fault.wrong_clocks = sorted({node.center for node in nodes}), fault.struck
        fault.full_disks = fault.struck
        is_over.wait(options.seconds)
        fault.end_s = now_s()
        if options.outside_faults != "none":
            workload.recorder.add(fault)


def _run(options: argparse.Namespace) -> None:
    options.folder.mkdir(parents=True)
    hosts = options.folder / "hosts"
    hosts.write_text("".join(f"{address}\n" for address in machines.ADDRESSES))
    split = ["--replicas", options.replicas, "--deadline", options.deadline, "--hosts", hosts]
    split += ["--hubs", options.hubs] if options.hubs else []
    steps = [["split", options.study, options.federation, *split]]
    if options.study == options.folder / "study":
        steps.insert(0, ["synth", options.study, "--seed", options.seed, *shlex.split(options.synth)])
    for words in steps:
        subprocess.run([options.tieline, *map(str, words)], check=True, stdout=subprocess.DEVNULL)
    nodes = read_nodes(options.federation, [])
    machines.build_network(len(nodes))
    if options.round_trip:
        machines.set_apart(options.tieline, len(nodes), options.round_trip / 1000)
    in_memory = random.Random(options.seed).choice(nodes).center
    group = [machines.Machine(options.tieline, options.federation, node, node.center == in_memory) for node in nodes]
    for machine in group:
        if options.grace is not None:
            machine.set_grace(options.grace)
        machine.start()
    with loaded(options.federation, nodes, options.record, _pace(options)) as workload:
        schedule.strike(group, workload, options.faults, options.seed, options.seconds, options.silence)
    for machine in group:
        machine.kill()


def main() -> int:
    options = _options()
    if options.command == "record":
        _record(options)
        return 0
    if options.command == "run":
        if os.getpid() != 1:
            os.execvp(machines.ISOLATE[0], [*machines.ISOLATE, sys.executable, "-m", "history", *sys.argv[1:]])
        for number in (
            signal.SIGINT,
            signal.SIGTERM,
        ):  # A namespace's first process ignores them unless it has a handler.
            signal.signal(number, lambda *_: os._exit(1))
        options.study = options.study or options.folder / "study"
        options.federation, options.record = options.folder / "federation", options.folder / "record"
        _run(options)
    from history.check import report  # Here, since a machine that only records may lack numpy.

    record = Record(options.record)
    if options.command == "check" and options.noted:
        record.faults += [Fault(**json.loads(line)) for line in options.noted.read_text().splitlines()]
    return 0 if report(record, [(options.study, options.federation)]) else 1


if __name__ == "__main__":
    sys.exit(main())
