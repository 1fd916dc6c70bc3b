"""The clients that submit. They know nothing of the faults, and judge nothing."""

from __future__ import annotations

import random
import threading
import tomllib
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import closing, contextmanager
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from pathlib import Path
from queue import SimpleQueue

from history.client import Node
from history.crowd import PATIENCE_S, Crowd, Tasks, await_health
from history.inputs import Inputs, fingerprint
from history.readers import Readers
from history.record import DECISION_S, FORMAT, Layout, Recorder, Run, now_s
from history.studies import study_on

FINAL_SNAPSHOTS = 3
STEPS = {
    "plain": 48,
    "rivals": 12,
    "rivals everywhere": 2,
    "burst": 8,
    "new model": 6,
    "partial": 7.5,
    "withheld": 0.5,
    "flawed first": 8,
    "straggler": 2,
    "mistyped ID": 2,
    "measured apart": 2,
    "overloaded": 2,
}
"""Their shares. All but `rivals everywhere`, `burst` and `straggler` are the doing of one center."""
FLAWS = ("cut off", "from the future", "unknown model", "no model named", "read token", "a neighbour's token")
MISTYPED_BY = 10**9
YEAR_S = 365 * 86400


@dataclass(frozen=True)
class Pace:
    seed: int
    period_s: float
    """The least time from one snapshot to the next, which also waits for the outcome."""
    inspect_every: int = 1
    """Every center's voltages are recorded for one snapshot in so many."""
    steps: Mapping[str, float] = field(default_factory=lambda: STEPS)
    strained: bool = False
    studies: bool = False


@dataclass
class Member:
    """A center under one layout."""

    center: str
    layout: int
    inputs: Inputs
    models: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class Submission:
    member: Member
    snapshot: int
    draft: int
    query: dict[str, str]
    first: int
    """The replica to try first."""
    step: str

    def content(self) -> bytes:
        return self.member.inputs.snapshot(self.snapshot, self.draft, self.step == "overloaded")


def _time_text(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, UTC).isoformat(timespec="milliseconds")


class Workload:
    def __init__(self, recorder: Recorder, settings: Mapping[str, float], pace: Pace) -> None:
        self.recorder, self._pace = recorder, pace
        self.deadline_s, self._cycle_s = settings["deadline_s"], settings["cycle_s"]
        self._crowd = Crowd(recorder, self.deadline_s)
        self.readers = Readers(self._crowd, pace.period_s, pace.inspect_every)
        self._layouts: list[list[Member]] = []
        self._random = random.Random(f"workload {pace.seed}")
        self._outcomes: dict[int, threading.Event] = defaultdict(threading.Event)
        self._confirmed: list[Submission] = []
        self._submitting = threading.Condition()
        self._latency_s = 0.0
        self._troubles: SimpleQueue[tuple[str, str, Future[int]]] = SimpleQueue()
        self._stopping = threading.Event()
        self._tasks = Tasks()

    @contextmanager
    def running(self, files: Path, nodes: list[Node]) -> Iterator[None]:
        """Loads the federation during the block, which must leave no fault in force. Then reads everything back."""
        try:
            self.readers.watch(nodes)
            self.move_to(files)
            for member in self._layouts[-1] if self._pace.studies else []:
                self._tasks.start(study_on, self._crowd, self.readers, member.center, member.inputs, self._stopping)
            self._tasks.start(self._drive)
            self._tasks.start(self._contest)
            yield
            self._stopping.set()
            self._tasks.finish()
            nodes = self._crowd.replicas(*(member.center for member in self._layouts[-1]))
            await_health(nodes)
            self._await_outcomes()
            for left in reversed(range(FINAL_SNAPSHOTS)):
                if not left:  # The last event wakes the listeners.
                    self.readers.stopping.set()
                self._step("plain")
                self._tasks.finish()
            self.readers.read_back(nodes)
        finally:
            self._stopping.set()
            self.readers.stopping.set()

    def move_to(self, files: Path) -> None:
        """Loads the models of the centers in a folder that `split` wrote. All use them from the same snapshot on."""
        centers = sorted(folder.name for folder in (files / "centers").iterdir())
        members = [Member(center, len(self._layouts), Inputs(files, center, self._pace.seed)) for center in centers]
        self.recorder.add(Layout(centers))
        posts = [self._tasks.start(self._post_model, member, 1, None, PATIENCE_S) for member in members]
        if not all(post.result() for post in posts):
            raise TimeoutError("some center took no model; its answers are in the record")
        self._layouts.append(members)
        self._crowd.former_centers = {member.center for layout in self._layouts for member in layout} - {*centers}

    def await_submissions(self) -> float:
        """Returns as the next ones go out, with the time that an outcome has lately taken."""
        with self._submitting:
            self._submitting.wait(3 * self.deadline_s)
        return self._latency_s

    def trouble(self, center: str, steps: Sequence[str]) -> list[int]:
        """That center takes those steps in the next cycles, each longer than the deadline. Gives their IDs."""
        snapshots = [Future[int]() for _ in steps]
        for step, snapshot in zip(steps, snapshots, strict=True):
            self._troubles.put((center, step, snapshot))
        return [snapshot.result(PATIENCE_S) for snapshot in snapshots]

    def _await_outcomes(self) -> None:
        """Of those whose clients gave up during a long fault. The record would otherwise end before they are due."""
        for each in {each.snapshot: each for each in self._confirmed}.values():
            if not self._outcomes[each.snapshot].is_set():
                node, wait_s = self._crowd.replicas(each.member.center)[0], self.deadline_s + DECISION_S
                node.call(self.recorder, "state", each.snapshot, wait_s + 1, {"wait": wait_s})

    def _drive(self) -> None:
        steps = self._pace.steps
        while not self._stopping.is_set():
            while not self._troubles.empty():
                (center, step, snapshot), next_s = self._troubles.get(), now_s() + self.deadline_s + DECISION_S
                self._step(step, center)
                self._stopping.wait(next_s - now_s())
                snapshot.set_result(self.readers.last_id)
            next_s = now_s() + self._pace.period_s
            self._step(self._random.choices(list(steps), list(steps.values()))[0])
            self._stopping.wait(next_s - now_s())

    def _contest(self) -> None:
        """A center that had lost a confirmed submission would take another in its place."""
        while not self._stopping.wait(self._pace.period_s):
            recent = self._confirmed[-random.choice((20, 100, 10**6)) :]
            if current := [each for each in recent if each.member.layout == len(self._layouts) - 1]:
                rival = replace(random.choice(current), draft=2, first=random.randrange(15))
                self._submit(rival, rival.content(), patience_s=0)

    def _step(self, kind: str, center: str | None = None) -> None:
        """Draws the same numbers whatever the answers were, so that a seed gives the same steps."""
        draw, members = random.Random(self._random.random()), self._layouts[-1]
        chosen = next((each for each in members if each.center == center), draw.choice(members))
        first_id = self.readers.last_id + 1
        snapshots = list(range(first_id, first_id + {"burst": 4, "straggler": 2}.get(kind, 1)))
        self.readers.last_id = snapshots[-1]
        if kind == "new model":
            left_out = draw.choice([None, *chosen.inputs.outages[1:]]) if draw.random() < 0.5 else None
            self._tasks.start(self._post_model, chosen, round(draw.uniform(0.93, 1.03), 4), left_out, self.deadline_s)
        usual = "rivals" if kind == "rivals everywhere" else "plain"
        steps = {member.center: usual for member in members} | ({chosen.center: kind} if usual == "plain" else {})
        for together in [snapshots[1:], snapshots[:1]] if kind == "straggler" else [snapshots]:
            self._submit_together(
                [
                    submission
                    for member in members
                    for snapshot in draw.sample(together, len(together))
                    for submission in self._submissions(member, snapshot, steps[member.center], draw)
                ]
            )

    def _submissions(self, member: Member, snapshot: int, step: str, draw: random.Random) -> list[Submission]:
        age_s = draw.uniform(1, 4) + 2 * self._cycle_s * (step == "measured apart")
        is_old, place = draw.random() >= 0.8, draw.random()
        model = member.models[int(place * len(member.models)) if is_old else -1]
        query = {"measured_at": _time_text(now_s() - age_s), "model_version": model}
        query |= {"partial": "true"} if step == "partial" else {}
        one = Submission(member, snapshot, 0, query, draw.randrange(15), step)
        return {
            "withheld": [],
            "an ID ahead": [replace(one, snapshot=snapshot + 1)],
            "rivals": [one, replace(one, draft=1, first=one.first + 1)],
            "mistyped ID": [replace(one, snapshot=snapshot + MISTYPED_BY), replace(one, step="plain")],
        }.get(step, [one])

    def _submit_together(self, submissions: list[Submission]) -> None:
        contents = [submission.content() for submission in submissions]
        outcomes = [self._outcomes[each.snapshot] for each in submissions if each.step != "mistyped ID"]
        start_s = now_s()
        with self._submitting:
            self._submitting.notify_all()
        for submission, content in zip(submissions, contents, strict=True):
            self._tasks.start(self._submit_and_follow, submission, content)
        for outcome in outcomes:
            outcome.wait(start_s + 2 * self.deadline_s - now_s())
        if all(each.step == "plain" for each in submissions):  # A stall is no guide, so this only creeps up.
            self._latency_s = min(now_s() - start_s, 1.2 * self._latency_s or self.deadline_s)

    def _post_model(self, member: Member, impedance_scale: float, left_out: str | None, patience_s: float) -> bool:
        body = member.inputs.model(impedance_scale, left_out)
        recipe = {"layout": member.layout, "impedance_scale": impedance_scale, "left_out": left_out}
        recipe |= {"outages": len(member.inputs.outages), "fingerprint": fingerprint(body)}
        for node in self._crowd.in_turn(member.center, self.readers.last_id, patience_s):
            if (call := node.call(self.recorder, "model", 0, self.deadline_s, {}, body, recipe)).ok:
                member.models.append(call.answer["model_version"])
                return True
        return False

    def _submit(self, submission: Submission, content: bytes, patience_s: float | None = None) -> bool:
        patience_s = 2 * self.deadline_s if patience_s is None else patience_s
        member, timeout_s = submission.member, self.deadline_s / 6
        recipe = {"layout": member.layout, "step": submission.step}
        recipe |= {"draft": submission.draft, "fingerprint": fingerprint(content)}
        for node in self._crowd.in_turn(member.center, submission.first, patience_s):
            call = node.call(self.recorder, "submit", submission.snapshot, timeout_s, submission.query, content, recipe)
            if call.ok or call.status == 409:
                return call.ok
        return False

    def _submit_flawed(self, submission: Submission) -> None:
        """To every replica at once, with other readings than the sound one that follows."""
        member, content = submission.member, replace(submission, draft=3).content()
        flaw = random.Random(submission.snapshot).choice(FLAWS)
        query, token, replicas = dict(submission.query), "", self._crowd.replicas(member.center)
        if flaw == "cut off":
            content = content[: len(content) * 2 // 3]
        elif flaw == "from the future":
            query["measured_at"] = _time_text(now_s() + YEAR_S)
        elif flaw == "no model named" and len(set(member.models)) > 1:
            del query["model_version"]
        elif flaw == "read token":
            token = replicas[0].saved_token("read")
        elif flaw == "a neighbour's token":
            token = self._crowd.neighbours_token(member.center)
        else:
            flaw, query["model_version"] = "unknown model", "0" * 16
        call = ("flawed submit", submission.snapshot, self.deadline_s / 6, query, content, {"flaw": flaw}, token)
        for sent in [self._tasks.start(node.call, self.recorder, *call) for node in replicas]:
            sent.result()

    def _submit_and_follow(self, submission: Submission, content: bytes) -> None:
        member, snapshot = submission.member, submission.snapshot
        if submission.step == "flawed first":
            self._submit_flawed(submission)
        # One that was beaten follows too, since its rival may have been tied with it.
        if is_taken := self._submit(submission, content):
            self._confirmed.append(submission)
        elif not submission.step.startswith("rival"):
            return
        for node in self._crowd.in_turn(member.center, submission.first, 3 * self.deadline_s):
            call = node.call(self.recorder, "state", snapshot, 1.5, {"wait": 1})
            if call.answer.get("state") in ("published", "incomplete"):
                self._outcomes[snapshot].set()
                break
        if call.answer.get("state") == "published":
            self.readers.follow(node, snapshot, [each.center for each in self._layouts[member.layout]])
        if is_taken and random.random() < 0.2:  # A confirmed submission outlives whatever has happened since.
            self._stopping.wait(random.uniform(0, self.deadline_s))
            rival = replace(submission, draft=2, first=submission.first + 1)
            self._submit(rival, rival.content())
            self._submit(replace(submission, first=submission.first + 2), content)


@contextmanager
def loaded(files: Path, nodes: list[Node], record: Path, pace: Pace) -> Iterator[Workload]:
    """`files` has `federation.toml`, and each center's model, outages and snapshots."""
    if waiting := await_health(nodes):
        raise TimeoutError(f"not healthy after {PATIENCE_S} s: {waiting}")
    settings = tomllib.loads((files / "federation.toml").read_text())["settings"]
    with closing(Recorder(record, Run(FORMAT, pace.seed, settings["deadline_s"], pace.strained))) as recorder:
        workload = Workload(recorder, settings, pace)
        with workload.running(files, nodes):
            yield workload
