"""Times every command, HTTP call and Python call at the largest center of two synthetic studies, as Markdown."""

from __future__ import annotations

import argparse
import json
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import chain
from pathlib import Path
from secrets import token_hex
from typing import NamedTuple

import pandas as pd

from harness.federation import Federation, Program, now, split
from harness.replica import wait_until

sys.path.insert(0, str(Path(__file__).parents[1] / "python"))
import tieline

TIDEWATER: tuple[object, ...] = ()
TENFOLD = "--areas", 2, "--buses", 104_000, "--ties", 690, "--contingencies", 4_600
"""Its larger center has ten times the buses of Tidewater's largest, and ten times an average one's ties."""

QUICK_MS = 10

WRITE_RAW = "import sys, powerio; powerio.emit(powerio.parse(sys.argv[1]), 'psse', sys.argv[2])"

TURNS = 1, 2, 3
"""Each step runs once per turn. Turn N reads solution N, so that a replica has the answer in none of its caches."""


class Step(NamedTuple):
    name: str
    action: Callable[[int], object]
    before: Callable[[], object] = lambda: None


class Cost(NamedTuple):
    wall_s: float
    cpu_s: float


def cpu_by_process(federation: Federation, center: str) -> dict[int, float]:
    """Of this process with its finished children, and of the center's replicas."""
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    spent = {os.getpid(): time.process_time() + children.ru_utime + children.ru_stime}
    for replica in federation.centers.get(center, []):
        with suppress(OSError):
            # The ID that clock_getcpuclockid(3) gives, which Python lacks. /proc counts only hundredths of a second.
            spent[replica.pid] = time.clock_gettime(~replica.pid << 3 | 2)
    return spent


def largest_center(federation: Federation) -> Path:
    return max(federation.folder.glob("centers/*"), key=lambda each: (each / "model.m").stat().st_size)


class Tour:
    """One study, from `synth` to `down`. The steps are generated lazily, since each builds on those before it."""

    def __init__(self, program: Program, scratch: Path, sizes: Sequence[object], ports: Sequence[object]) -> None:
        self.run, self.importers_python = program.succeed, program.importers_python
        self.scratch, self.sizes, self.options = scratch, sizes, ("--deadline", 300, *ports)
        self.federation = Federation(program, scratch / "federation-1")
        self.center = scratch
        self.version = ""
        self.key = ""
        self.unused_ids = iter(range(100, 1000))

    def measure(self) -> dict[str, Cost]:
        costs = {}
        for step in self.steps():
            turns = [self.cost(step, turn) for turn in TURNS]
            cost = costs[step.name] = Cost(*(statistics.median(column) for column in zip(*turns, strict=True)))
            print(f"{step.name:46} {cost.wall_s:8.3f} s {cost.cpu_s:8.3f} s of CPU", file=sys.stderr)
        return costs

    def cost(self, step: Step, turn: int) -> Cost:
        step.before()
        before, started = cpu_by_process(self.federation, self.center.name), time.perf_counter()
        step.action(turn)
        wall_s, after = time.perf_counter() - started, cpu_by_process(self.federation, self.center.name)
        return Cost(wall_s, sum(cpu_s - before.get(pid, 0) for pid, cpu_s in after.items()))

    def steps(self) -> Iterator[Step]:
        yield from self.preparing()
        yield from self.joining()
        with self.federation.running():
            yield Step("replay, one snapshot", lambda _: self.run("replay", self.federation.folder, "--count", 1))
            replica = self.federation.centers[self.center.name][0]
            (self.version,) = replica.get("/v1/status")["model_versions"]
            with self.client() as client:
                yield from self.reading(client)
                yield from self.studying(client)
                yield from self.admitting(client)
                yield from self.keeping()
                yield from self.writing(client)
            yield from self.repairing()
            yield Step("node, until healthy again", lambda _: self.restart_one())
            yield Step("down", lambda _: self.federation.down(), before=self.federation.up)
            yield Step("up", lambda _: self.federation.up(), before=self.federation.down)
        yield from self.collapsing()
        demo = "demo", "--snapshots", 1, *self.sizes, *self.options, "--folder"
        yield Step("demo, one snapshot", lambda turn: self.run(*demo, self.scratch / f"demo-{turn}"))

    def client(self) -> tieline.Client:
        return tieline.Client.from_folder(self.center, "admin")

    def reading(self, client: tieline.Client) -> Iterator[Step]:
        solved = client.contingencies(1).query(f"center == '{self.center.name}' and status == 'solved'")
        self.key = solved.index[0]
        yield from self.commands_that_read()
        yield from self.calls_that_read()
        yield from self.python_that_reads(client)
        yield from self.acting(client)

    def preparing(self) -> Iterator[Step]:
        study = self.scratch / "study"
        yield Step("synth, one snapshot", lambda _: self.run("synth", study, "--snapshots", 1, *self.sizes))
        yield Step("split", lambda turn: self.run("split", study, self.scratch / f"federation-{turn}", *self.options))
        self.center = largest_center(self.federation)
        print(self.run("check", self.center).splitlines()[0].rpartition("/centers/")[2], file=sys.stderr)
        yield Step("check", lambda _: self.run("check", self.center))
        raw, imported = self.scratch / "own.raw", self.scratch / "imported"
        subprocess.run([self.importers_python, "-c", WRITE_RAW, self.center / "model.m", raw], check=True)
        yield Step("import, from RAW", lambda turn: self.run("import", raw, f"{imported}-{turn}"))
        yield Step("convert", lambda turn: self.run("convert", f"{imported}-1/case.csv", f"{imported}-{turn}.m"))

    def joining(self) -> Iterator[Step]:
        """The new center never starts, so its addresses are never used."""
        own = "--name", "new", "--id", self.center.name.removeprefix("area-"), "--replica", "127.0.0.1:7400"
        files = "--model", self.center / "model.m", "--contingencies", self.center / "contingencies.csv"
        yield Step("init", lambda turn: self.run("init", self.scratch / f"new-{turn}", *own, *files))
        new = self.scratch / "new-1/centers/new"
        yield Step("card", lambda _: self.run("card", new))
        yield Step("place", lambda turn: self.run("place", new, turn, f"127.0.0.1:{7400 + 2 * turn}"))
        yield Step("renew", lambda _: self.run("renew", new))
        centers = list(self.federation.folder.glob("centers/*"))
        for center in centers:
            self.run("card", center)
        amend = "--amend", self.federation.folder / "federation.toml", "--deadline", 200, "--out"
        cards = [center / "card.toml" for center in centers]
        yield Step("federate", lambda turn: self.run("federate", *cards, *amend, self.scratch / f"next-{turn}.toml"))

    def commands_that_read(self) -> Iterator[Step]:
        def ask(command: str, *options: object) -> Callable[[int], object]:
            return lambda turn: self.run(command, self.center, turn, *options)

        after, every_row = ("--contingency", self.key), ("--rows", 0)
        yield Step("status", lambda _: self.run("status", self.federation.folder))
        yield Step("status ID", ask("status"))
        yield Step("watch, three outcomes", lambda _: self.run("watch", self.center, "--from-start", "--count", 3))
        yield Step("show", ask("show"))
        yield Step("show --ties", ask("show", "--ties", *every_row))
        yield Step("show --contingencies", ask("show", "--contingencies", *every_row))
        yield Step("show --area", ask("show", "--area", *every_row))
        yield Step("show --area --json", ask("show", "--area", "--json"))
        yield Step("show --contingency", ask("show", *after))
        yield Step("export --csv", ask("export", "--csv", self.scratch / "tables"))
        yield Step("export --matpower", ask("export", "--matpower", self.scratch / "area.m"))
        yield Step("export --matpower --contingency", ask("export", "--matpower", self.scratch / "area.m", *after))

    def call(self, method: str, target: str, body: bytes | None = None) -> None:
        admin = replace(
            self.federation.centers[self.center.name][0], token=(self.center / "keys/admin.token").read_text().strip()
        )
        admin.succeed(method, target, body)
        admin.hang_up()

    def first_event(self) -> None:
        replica = self.federation.centers[self.center.name][0]
        with closing(replica.connect()) as connection:
            headers = {"Authorization": f"Bearer {replica.token}", "Last-Event-ID": "0"}
            connection.request("GET", "/v1/events", headers=headers)
            next(line for line in connection.getresponse() if line.startswith(b"data:"))

    def get(self, target: str) -> Step:
        keyed = target.replace("KEY", self.key)
        return Step(f"GET {target}", lambda turn: self.call("GET", keyed.replace("ID", f"{turn}")))

    def calls_that_read(self) -> Iterator[Step]:
        get = self.get
        yield from map(get, ("/", "/v1/openapi.json", "/v1/health", "/v1/status", "/metrics", "/v1/snapshots/ID"))
        yield get("/v1/charter")
        yield Step("GET /v1/events, the first", lambda _: self.first_event())
        yield get("/v1/solutions/latest")
        for part in ("", "/contingencies", "/area", "/area?lists=violations", "/area?contingency=KEY", "/case"):
            yield get(f"/v1/solutions/ID{part}")

    def python_that_reads(self, client: tieline.Client) -> Iterator[Step]:
        yield Step("Client.status", lambda _: client.status())
        yield Step("Client.wait", client.wait)
        yield Step("Client.events, the first", lambda _: next(client.events(after=0)))
        yield Step("Client.solution", client.solution)
        yield Step("Client.contingencies", client.contingencies)
        yield Step("Client.area", client.area)
        yield Step("Client.area, after an outage", lambda turn: client.area(turn, self.key))

    def acting(self, client: tieline.Client) -> Iterator[Step]:
        branch = int(client.area(1).branches.index[0])
        yield Step("alarms", lambda turn: self.run("alarms", self.center, turn))
        yield Step("causes", lambda turn: self.run("causes", self.center, turn))
        yield Step("history", lambda _: self.run("history", self.center))
        yield Step("history --branch", lambda _: self.run("history", self.center, "--branch", branch))
        yield Step("audit", lambda _: self.run("audit", self.center))
        yield from map(self.get, ("/v1/solutions/ID/alarms", "/v1/solutions/ID/causes", "/v1/solutions", "/v1/audit"))
        yield Step("GET /v1/trend", lambda _: self.call("GET", f"/v1/trend?branch={branch}"))
        yield Step("Client.alarms", client.alarms)
        yield Step("Client.causes", client.causes)
        yield Step("Client.solutions", lambda _: client.solutions())
        yield Step("Client.trend", lambda _: client.trend(branch=branch))
        yield Step("Client.audit", lambda _: client.audit())

    def studying(self, client: tieline.Client) -> Iterator[Step]:
        studies, file = client.studies, self.center / "snapshots/1.csv"
        ahead = f"{datetime.now(UTC) + timedelta(hours=1):%Y-%m-%dT%H:%M:%SZ}"
        yield Step("study, every outage", lambda turn: self.run("study", self.center, turn))
        yield Step("Client.studies, a base case", lambda turn: studies.run(turn, outages=[]))
        replica = self.federation.centers[self.center.name][0]
        branch = replica.get("/v1/solutions/1/area?lists=branches")["branches"][0]["element"]
        relief = {"snapshot": 1, "outages": "all", "relieve": {"kind": "flow", "element": branch}}
        done = replica.succeed("POST", "/v1/studies", json.dumps(relief).encode()).json()["study"]
        studies.get(done)
        yield Step("relieve", lambda turn: self.run("relieve", self.center, turn, "--branch", branch))

        def view(part: str) -> Step:
            return Step(f"GET /v1/studies/ID{part}", lambda _: self.call("GET", f"/v1/studies/{done}{part}"))

        def await_all() -> None:
            for study in studies.recent().index:
                studies.get(study)

        yield from map(view, ("", "/area", "/contingencies", "/differences", "/relief"))
        yield from map(self.get, ("/v1/studies", "/v1/advisory"))
        base_case = b'{"snapshot": 1, "outages": []}'
        yield Step("POST /v1/studies", lambda _: self.call("POST", "/v1/studies", base_case), before=await_all)
        yield Step("forecast", lambda _: self.run("forecast", self.center, ahead, file), before=await_all)
        yield from map(self.get, (f"/v1/forecast/rank?for={ahead}", "/v1/advisory/rank"))
        yield Step("PUT /v1/forecast", lambda _: self.call("PUT", f"/v1/forecast?for={ahead}", file.read_bytes()))
        yield Step("advisory", lambda _: self.run("advisory", self.center, "off"))
        yield Step("PUT /v1/advisory", lambda _: self.call("PUT", "/v1/advisory", b'{"every_cycle": false}'))

    def admitting(self, client: tieline.Client) -> Iterator[Step]:
        yield Step("token", lambda turn: self.run("token", self.center, "--add", f"command-{turn}"))
        yield Step("PUT /v1/tokens/ID", lambda turn: self.call("PUT", f"/v1/tokens/call-{turn}", token_hex().encode()))
        yield Step("DELETE /v1/tokens/ID", lambda turn: self.call("DELETE", f"/v1/tokens/call-{turn}"))
        yield self.get("/v1/tokens")
        yield Step("Client.add_token", lambda turn: client.add_token(f"python-{turn}"))
        yield Step("Client.withdraw_token", lambda turn: client.withdraw_token(f"python-{turn}"))
        yield Step("Client.tokens", lambda _: client.tokens())
        certificate = (self.center / "keys/replica-0.pem").read_bytes()
        yield Step("PUT /v1/certificates", lambda _: self.call("PUT", "/v1/certificates", certificate))

    def keeping(self) -> Iterator[Step]:
        config, backups = ("--config", self.center / "replica-0.toml"), self.scratch / "backups"
        yield Step("verify", lambda turn: self.run("verify", *config, turn))
        yield Step("backup, three solutions", lambda turn: self.run("backup", *config, backups / f"{turn}"))

        def restore(turn: int) -> None:
            settings = (self.center / "replica-0.toml").read_text().replace("data/replica-0", f"data/restored-{turn}")
            (self.center / "restored.toml").write_text(settings)
            self.run("restore", "--config", self.center / "restored.toml", backups / f"{turn}")

        yield Step("restore", restore)

    def writing(self, client: tieline.Client) -> Iterator[Step]:
        """Every snapshot and model is a new one. No other center submits or approves, so nothing is solved."""
        model, file = self.center / "model.m", self.center / "snapshots/1.csv"
        body, frame, case, version = file.read_bytes(), pd.read_csv(file), model.read_text(), self.version

        def put(_: int) -> None:
            self.call("PUT", f"/v1/snapshots/{next(self.unused_ids)}?measured_at={now()}&model_version={version}", body)

        def submit(readings: Path | pd.DataFrame, _: int) -> None:
            client.submit(next(self.unused_ids), readings, measured_at=datetime.now(UTC), model_version=version)

        def outages() -> Path:
            listed, changed = (self.center / "contingencies.csv").read_text(), self.scratch / "outages.csv"
            changed.write_text(listed.replace("element\n", f"element\n{next(self.unused_ids)}", 1))
            return changed

        def load(_: int) -> None:
            self.run("submit", self.center, "--model", model, "--contingencies", outages())

        def post(_: int) -> None:
            self.call("POST", "/v1/models", json.dumps({"case": case, "contingencies": outages().read_text()}).encode())

        yield Step("PUT /v1/snapshots/ID", put)
        yield Step(
            "submit", lambda _: self.run("submit", self.center, next(self.unused_ids), file, "--measured-at", now())
        )
        yield Step("Client.submit, a file", partial(submit, file))
        yield Step("Client.submit, a DataFrame", partial(submit, frame))
        yield Step("GET /v1/models/ranks", lambda _: self.call("GET", "/v1/models/ranks"))
        ranks = json.dumps({"ranks": {self.version: 1}}).encode()
        yield Step("POST /v1/models/ranks", lambda _: self.call("POST", "/v1/models/ranks", ranks))
        yield Step("POST /v1/models", post)
        yield Step("submit --model", load)
        yield Step("Client.register_model", lambda _: client.register_model(model, outages()))
        amendment = self.scratch / "next-1.toml"
        yield Step("approve", lambda _: self.run("approve", self.center, amendment))
        yield Step("POST /v1/approvals", lambda _: self.call("POST", "/v1/approvals", amendment.read_bytes()))

    def repairing(self) -> Iterator[Step]:
        """The replica whose key is retired is the one to be restarted."""
        archive = "archive", "--config", self.center / "replica-0.toml", self.scratch / "archive", "--keep"
        yield Step("archive, one solution", lambda turn: self.run(*archive, max(len(TURNS) - turn, 1)))
        yield Step("pack", lambda turn: self.run("pack", self.center, 2, self.scratch / f"machine-{turn}"))
        yield Step("retire", lambda _: self.run("retire", self.center, 2))
        certificate = (self.center / "keys/replica-2.pem").read_bytes()
        yield Step("POST /v1/certificates", lambda _: self.call("POST", "/v1/certificates", certificate))

    def collapsing(self) -> Iterator[Step]:
        """On a study of its own, since a collapse would add to the time of the other steps."""
        study, folder = self.scratch / "collapsing", self.scratch / "federation-collapsing"
        sizes = dict(zip(self.sizes[::2], self.sizes[1::2], strict=True)) | {"--contingencies": 20}
        if sizes.get("--areas") in (2, "2"):
            sizes["--areas"] = 3  # The fewest that can record a takeover.
        self.run("synth", study, "--snapshots", len(TURNS), *chain(*sizes.items()), "--collapse-share", 0.1)
        self.federation, self.center = (
            split(self.federation.program, study, folder, *self.options),
            folder / "centers" / self.center.name,
        )
        with self.federation.running(), self.client() as client:
            self.run("replay", folder, "--count", len(TURNS), "--period", 0)
            key = client.contingencies(1).query("reason == 'collapse'").index[0]
            yield Step("Client.last_state", lambda turn: client.last_state(turn, key))
            yield from self.constraining(client)
            yield from self.estimating(client)
            yield from self.recovering()
            yield from self.taking_over()

    def constraining(self, client: tieline.Client) -> Iterator[Step]:
        seen, since = client.constraints(), datetime.now(UTC) - timedelta(hours=8)
        ids = list(seen.rows.dropna(subset="alarm").index)

        def put(path: str, turn: int, **more: object) -> None:
            self.call("PUT", path, json.dumps({"snapshot": seen.snapshot, "note": f"{turn}", **more}).encode())

        yield Step("constraints", lambda _: self.run("constraints", self.center))
        yield from map(self.get, ("/v1/solutions/ID/constraints", "/v1/constraints"))
        yield Step("Client.constraints", lambda _: client.constraints())
        standing = seen.rows.query("alarm == 'unacknowledged'").index[0]
        yield Step(
            "PUT /v1/constraints/ID/acknowledgement", partial(put, f"/v1/constraints/{standing}/acknowledgement")
        )
        yield Step("acknowledge", lambda _: self.run("acknowledge", self.center, standing, "--snapshot", seen.snapshot))
        several = "/v1/constraints/acknowledgement"
        yield Step(f"PUT {several}, all", partial(put, several, constraints=ids))
        yield Step(
            "Client.acknowledge, all", lambda turn: client.acknowledge(ids, snapshot=seen.snapshot, note=f"{turn}")
        )
        yield Step(
            "GET /v1/constraints/handover", lambda _: self.call("GET", f"/v1/constraints/handover?since={now()}")
        )
        yield Step("Client.handover", lambda _: client.handover(since))

    def estimating(self, client: tieline.Client) -> Iterator[Step]:
        """Another center is down for one snapshot."""
        absent = next(replicas for name, replicas in self.federation.centers.items() if name != self.center.name)
        for replica in absent:
            self.federation.kill(replica)
        files, snapshot, measured_at = self.federation.snapshot_files(1), next(self.unused_ids), now()
        for replica in self.federation.one_per_center():
            if replica not in absent:
                replica.submit(snapshot, measured_at, files[replica.center])
        wait_until(lambda: client.constraints().source == "estimate", "the live list has the estimate")
        yield Step("Client.estimates, the first", lambda _: next(client.estimates()))
        self.federation.restart(absent)

    def recovering(self) -> Iterator[Step]:
        """One replica misses a snapshot. It comes back with one sibling, and both wait for the other."""
        first, gone, behind = self.federation.centers[self.center.name]
        self.federation.kill(behind)
        self.federation.publish(len(TURNS) + 1, self.federation.snapshot_files(1), self.federation.one_per_center())
        self.federation.kill(first)
        self.federation.kill(gone)
        self.federation.start([first, behind])

        def waits_for_the_third_alone() -> bool:
            """The two that have started are not connected until some other replica has greeted them."""
            asked = self.federation.program.run("recover", first.url, *self.admin)
            return asked.returncode == 0 and "would be let in" not in asked.stdout

        wait_until(waits_for_the_third_alone, "it waits")
        yield Step("recover", lambda _: self.run("recover", first.url, *self.admin))
        yield Step("POST /v1/recovery", lambda _: self.call("POST", "/v1/recovery"))

    def taking_over(self) -> Iterator[Step]:
        """Only the first call shuts the other site out. The rest find that done."""
        *primary, backup = replicas = self.federation.centers[self.center.name]
        for replica in replicas:
            self.federation.kill(replica)
            settings = self.center / f"replica-{replica.replica}.toml"
            settings.write_text(f"backup_replicas = [{backup.replica}]\n{settings.read_text()}")
        self.federation.restart(replicas)
        admin = replace(backup, token=(self.center / "keys/admin.token").read_text().strip())
        wait_until(lambda: admin.call("GET", "/v1/takeover?standby=0").status == 200, "the site is ready")
        yield Step("GET /v1/takeover", lambda _: admin.get("/v1/takeover?standby=0"))
        for replica in primary:
            self.federation.kill(replica)
        yield Step("POST /v1/takeover", lambda _: admin.succeed("POST", "/v1/takeover?accept_loss=true"))
        yield Step("takeover --dry-run", lambda _: self.run("takeover", self.center, "--dry-run"))
        admin.hang_up()

    @property
    def admin(self) -> tuple[object, ...]:
        return "--token-file", self.center / "keys/admin.token"

    def restart_one(self) -> None:
        replica = self.federation.centers[self.center.name][-1]
        self.federation.kill(replica)
        self.federation.restart([replica])


def print_table(columns: Sequence[dict[str, Cost]]) -> None:
    print("| Milliseconds | Tidewater | CPU | Tenfold | CPU |\n|---|--:|--:|--:|--:|")
    quick = []
    for name in columns[0]:
        what, comma, how = name.partition(",")
        figures_ms = [1000 * seconds for costs in columns for seconds in costs[name]]
        if max(figures_ms) < QUICK_MS:
            quick.append(f"`{what}`")
        else:
            print(f"| `{what}`{comma}{how} | {' | '.join(f'{figure:,.0f}' for figure in figures_ms)} |")
    print(f"\nUnder {QUICK_MS} ms at both sizes:")
    print(",\n".join(", ".join(quick[first : first + 4]) for first in range(0, len(quick), 4)) + ".")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.commands", description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--base-port", type=int, help="as for split")
    options = parser.parse_args()
    ports = ("--base-port", options.base_port) if options.base_port else ()
    columns = []
    for sizes in TIDEWATER, TENFOLD:
        with tempfile.TemporaryDirectory() as scratch:
            columns.append(Tour(Program(options.program.resolve()), Path(scratch), sizes, ports).measure())
    print_table(columns)


if __name__ == "__main__":
    main()
