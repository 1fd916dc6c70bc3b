"""Centers that work as docs/joining.md says. Only cards and charters pass between their folders."""

from __future__ import annotations

import shutil
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from control_room import ControlRoom, free_addresses
from steps import check
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE
from harness.checker import Assessment
from harness.federation import Program, now
from harness.replica import at_once, wait_until
from history.client import Node, read_nodes
from history.record import Fault, now_s
from history.workload import STEPS, Pace, loaded


def ring(areas: Sequence[int], doubled_ties: int = 0) -> Network:
    """Each area has a unit, a load and a line between them. Ties lead from each load to the next area's unit."""
    network = Network([], [], [])
    for place, area in enumerate(areas):
        network.buses += [Bus(area, PV if place else REFERENCE), Bus(area, pd=40 * area, qd=5)]
        network.units.append(Unit(2 * place + 1, 100))
        network.lines += [Line(2 * place + 1, 2 * place + 2), Line(2 * place + 2, 2 * ((place + 1) % len(areas)) + 1)]
    network.lines += [Line(2, 3, x=0.2)] * doubled_ties
    network.outages = [f"branch-{row + 1}" for row in range(len(network.lines))]
    return network


class Interconnection:
    """The real network, which no center knows, and all that has been published about it."""

    settings: tuple[object, ...] = ()

    def __init__(self, program: Program, folder: Path, cleanup: ExitStack) -> None:
        self.program, self.folder, self.cleanup = program, folder, cleanup
        self.rooms: dict[int, ControlRoom] = {}
        self.names: dict[int, str] = {}
        """Of those that are not named after their ID."""
        self.addresses = free_addresses()
        self.published: dict[int, dict[int, object]] = {}
        self.snapshot = self.revision = self.layouts = 0
        self.rebuild(ring([1, 2, 3]))

    def rebuild(self, network: Network) -> None:
        """Hands each center its own part. The study stays here, to check the answers against."""
        self.layouts += 1
        self.study = network.write(self.folder / f"study-{self.layouts}")
        self.program.succeed("split", self.study, self.study / "parts", *self.settings)
        for number in sorted({bus.area for bus in network.buses}):
            if number in self.rooms:
                self.rooms[number].declare(self.files(number))
            else:
                folder, name = self.folder / str(number), self.names.get(number, "")
                room = self.rooms[number] = ControlRoom(self.program, folder, number, self.addresses, name)
                room.init(self.files(number))
                self.cleanup.callback(self.program.run, "down", room.folder)

    def files(self, number: int) -> Path:
        return self.study / f"parts/centers/area-{number}"

    def cards(self) -> list[Path]:
        return [room.card for room in self.rooms.values()]

    def found(self) -> None:
        self.program.succeed("federate", *self.cards(), "--out", self.folder / "founding.toml", *self.settings)
        for room in self.rooms.values():
            shutil.copy(self.folder / "founding.toml", room.charter)
        self.start_and_load()

    def start_and_load(self) -> None:
        at_once(list(self.rooms.values()), ControlRoom.start)
        at_once(list(self.rooms.values()), ControlRoom.load)

    def draft(self, *options: object) -> Path:
        self.revision += 1
        amendment = self.folder / f"revision-{self.revision}.toml"
        self.program.succeed("federate", *self.cards(), "--amend", self.rooms[1].charter, "--out", amendment, *options)
        return amendment

    def adopt(self, amendment: Path, approvers: Sequence[int]) -> None:
        self.approve(amendment, approvers)
        self.follow(amendment)

    def approve(self, amendment: Path, approvers: Sequence[int]) -> None:
        for place, number in enumerate(approvers, 1):
            awaited = ", ".join(f"area-{other}" for other in approvers[place:])
            verdict = f"awaits {awaited}" if awaited else "is adopted"
            if not awaited:
                self.before_last_approval()
            assert f"Revision {self.revision} {verdict}." in self.rooms[number].approve(amendment)

    def before_last_approval(self) -> None:
        """Of use only under load."""

    def disturb(self, name: str, struck: Sequence[str], **excuses: object) -> None:
        """Says which replicas are about to go down. Of use only under load."""

    def follow(self, amendment: Path) -> None:
        for room in self.rooms.values():
            room.await_charter(amendment)
        self.start_and_load()
        replicas = [replica for room in self.rooms.values() for replica in room.replicas]
        wait_until(lambda: all(map(self.is_at_revision, replicas)), "every replica serves under the new charter")

    def is_at_revision(self, replica) -> bool:
        with suppress(OSError):
            status = replica.call("GET", "/v1/status").json()
            return status["healthy"] and status["revision"] == self.revision
        return False

    def submit(self, numbers: Sequence[int], measured_at: str) -> None:
        for number in numbers:
            room, readings = self.rooms[number], self.files(number) / "snapshots/1.csv"
            options = ("--measured-at", measured_at, "--model-version", room.model_version)
            self.program.succeed("submit", room.center, self.snapshot, readings, *options)

    def publish(self) -> None:
        self.snapshot += 1
        self.submit(list(self.rooms), now())
        self.audit()

    def audit(self) -> None:
        """The newest solution is right, and every replica still tells each earlier one as its center first did."""
        newest = [room.replicas[-1] for room in self.rooms.values()]
        assert [replica.outcome(self.snapshot)["state"] for replica in newest] == ["published"] * len(newest)
        assessment = Assessment(newest, self.snapshot)
        check(assessment, self.study, 1, sample=3)
        self.published[self.snapshot] = {}
        for snapshot, first_told in self.published.items():
            for number, room in self.rooms.items():
                for replica in room.replicas:
                    if snapshot == self.snapshot or number in first_told:
                        story = tell(replica, snapshot)
                        assert story == first_told.setdefault(number, story), (replica.url, snapshot)
                    else:
                        assert replica.call("GET", f"/v1/solutions/{snapshot}").status == 410


def tell(replica, snapshot: int) -> object:
    answers = [replica.get(f"/v1/solutions/{snapshot}{tail}") for tail in ("", "/contingencies", "/area")]
    key = answers[1]["contingencies"][0]["key"]
    answers.append(replica.get(f"/v1/solutions/{snapshot}/area?contingency={key}"))
    return [{name: part for name, part in answer.items() if name != "age_s"} for answer in answers]


class LoadedInterconnection(Interconnection):
    """The history checker's clients do the publishing, without a pause. This notes what each change excuses."""

    settings = ("--deadline", 10)
    pace = Pace(seed=1, period_s=0.2, steps=STEPS | {"withheld": 0, "mistyped ID": 0})
    """Those two would only wait out deadlines."""

    @contextmanager
    def recording(self, record: Path) -> Iterator[None]:
        self.networks = [(self.study, self.study / "parts")]
        self.members, self.faults = self.addresses_by_center(), []
        with loaded(self.study / "parts", self.nodes(), record, self.pace) as self.workload:
            yield

    def nodes(self) -> list[Node]:
        return [node for room in self.rooms.values() for node in read_nodes(room.folder, [])]

    def addresses_by_center(self) -> dict[str, list[str]]:
        return {room.name: [node.url for node in read_nodes(room.folder, [])] for room in self.rooms.values()}

    def disturb(self, name: str, struck: Sequence[str], **excuses: object) -> None:
        self.faults.append(Fault(name, now_s(), struck=list(struck), **excuses))

    def before_last_approval(self) -> None:
        """Until then nothing changes. Then all restart, and only a center that waits for new replicas may be missed."""
        self.await_publications()
        former, self.members = self.members, self.addresses_by_center()
        changed = [center for center, addresses in self.members.items() if addresses != former.get(center)]
        everyone = {*self.workload.readers.watched, *(node.name for node in self.nodes())}
        leaves = bool(former.keys() - self.members.keys())
        self.disturb(f"revision {self.revision}", everyone, may_miss=changed, orphans_ties=leaves)
        self.workload.readers.watch(self.nodes())

    def follow(self, amendment: Path) -> None:
        super().follow(amendment)
        self.await_publications()

    def publish(self) -> None:
        self.await_publications()
        while self.faults:
            self.faults[-1].end_s = now_s()
            self.workload.recorder.add(self.faults.pop())
        self.await_publications()

    def await_publications(self) -> None:
        """Of the present network, unless its members have yet to be approved."""
        if self.study != self.networks[-1][0] and self.members.keys() == self.addresses_by_center().keys():
            self.networks.append((self.study, self.study / "parts"))
            self.workload.move_to(self.study / "parts")
        readers = self.workload.readers
        begun = readers.last_id
        wait_until(lambda: sum(each > begun for each in list(readers.published)) >= 3, "three more are published")
