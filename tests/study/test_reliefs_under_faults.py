"""Every center relieves, shares and follows another's study while replicas fail and snapshots run.

The record of all answers is checked against docs/studies.md. TIELINE_FAULT_ROUNDS makes it longer.
"""

import json
import os
import random
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass, field
from http.client import HTTPException
from threading import Event

import pytest
from deployment import Deployment
from studying import HEADER
from test_relief import a_neighbours_outage, busiest_meshed_branch, relieve

from harness.federation import now
from harness.replica import PATIENCE_S, at_once

ROUNDS = int(os.environ.get("TIELINE_FAULT_ROUNDS", 1))
HIDDEN = ("kind", "element", "value", "limit", "plan", "after", "cured", "new_violations")


@dataclass
class Asked:
    script: tuple
    """Its center, and its place in the chain. Studies of one script have the same answer."""
    body: dict
    started_s: float
    answers: dict = field(default_factory=lambda: defaultdict(list))
    """By center: each reading's time, status, state and relief."""


class Desks:
    def __init__(self, federation):
        self.federation, self.centers, self.latest = federation, list(federation.centers), 1
        self.stopping, self.record, self.refusals = Event(), {}, []
        self.orders = {replica.center: order_of(replica) for replica in federation.one_per_center()}

    def call(self, center, method, path, body=None):
        """At any replica, until one has an answer."""
        give_up_s = time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up_s:
            replica = random.choice(self.federation.centers[center])
            with suppress(OSError, HTTPException), closing(replica.connect()) as connection:
                connection.timeout = 3
                connection.request(method, path, body, {"Authorization": f"Bearer {replica.token}"})
                if (answer := connection.getresponse()).status != 503:
                    return answer.status, json.loads(answer.read())
            time.sleep(0.05)
        raise TimeoutError(f"{center} does not answer {method} {path}")

    def feed(self):
        """The readings never change, so neither do the answers."""
        files, snapshot = self.federation.snapshot_files(1), self.latest
        while not self.stopping.wait(1):
            path = f"/v1/snapshots/{(snapshot := snapshot + 1)}"
            timed = f"{path}?measured_at={now()}"
            at_once(self.centers, lambda center, timed=timed: self.call(center, "PUT", timed, files[center]))
            while (state := self.call(self.centers[0], "GET", f"{path}?wait=2")[1].get("state")) == "pending":
                pass
            self.latest = snapshot if state == "published" else self.latest

    def read(self, center, study):
        """Until it has ended there."""
        give_up_s = time.monotonic() + PATIENCE_S
        while (answer := self.call(center, "GET", f"/v1/studies/{study}?wait=2"))[1].get("state") == "pending":
            assert time.monotonic() < give_up_s, f"study {study} has no end at {center}"
        status, state = answer
        relief = self.call(center, "GET", f"/v1/studies/{study}/relief")[1] if state.get("state") == "done" else None
        self.record[study].answers[center].append((time.monotonic(), status, state, relief))
        return state.get("state")

    def chain(self, first):
        """Each center in turn relieves its own branch, with the study of the one before."""
        snapshot, beneath = self.latest, None
        for place in range(len(self.centers)):
            center, started_s = self.centers[(first + place) % len(self.centers)], time.monotonic()
            body = self.orders[center] | {"snapshot": snapshot, "share": f"By {center}", "with": beneath}
            status, answer = self.call(center, "POST", "/v1/studies", json.dumps(body).encode())
            if status >= 300:
                return self.refusals.append((started_s, time.monotonic(), center, status, answer))
            self.record[beneath := answer["study"]] = Asked((center, place), body, started_s)
            is_done = self.read(center, beneath) == "done"
            for reader in self.centers:
                self.read(reader, beneath)
            if not is_done:
                return None

    def work(self, first):
        while not self.stopping.is_set():
            self.chain(first)


def order_of(replica):
    """It also moves a load, so that each study of a chain changes the next one's answer."""
    key, branch = a_neighbours_outage(replica), busiest_meshed_branch(replica)
    plain = relieve(replica, "flow", branch, key, more={"plan": False})
    load = next(each for each in plain["factors"] if each["field"] == "pd")
    rows = f"branch,{branch},rate_c,{round(0.9 * plain['value'])}\nbus,{load['element']},pd,{load['value'] + 20}\n"
    return {"changes": HEADER + rows, "relieve": {"kind": "flow", "element": branch, "contingency": key}}


def strike(federation, fault, victims, dice):
    """A center that loses all its disks returns from its backups of snapshot 1."""
    if fault == "pause":
        for replica in victims:
            replica.pause()
    else:
        (federation.wipe if fault == "empty" else federation.kill)(*victims)
    time.sleep(dice.choice([0.1, 2, 8]))
    if fault == "pause":
        for replica in victims:
            replica.resume()
    else:
        for replica in victims if fault == "empty" and len(victims) > 1 else []:
            federation.program.succeed("restore", "--config", replica.settings, replica.settings.with_suffix(".backup"))
        federation.start(victims)
    assert federation.is_healthy_within(PATIENCE_S)
    federation.await_in_step(victims[0].center)


def numbers_in(relief):
    rows = {(each["field"], each["element"]): each["factor"] for each in relief["factors"][:20]}
    rows |= {each["id"]: each["factor"] for each in relief["ties"]}
    return rows | {name: relief[name] for name in ("value", "after", "cured")}


def broken_promises(desks, expected, outages):
    """`outages` are the spans in which a whole center failed."""

    def may_be_lost(center, since_s, until_s):
        return any(center in (None, down) and start_s < until_s and since_s < end_s for down, start_s, end_s in outages)

    for since_s, until_s, *refusal in desks.refusals:
        if not may_be_lost(None, since_s - 30, until_s):
            yield "refused", refusal
    for study, asked in desks.record.items():
        asker = asked.script[0]
        ends = {center: {each[2].get("state") for each in read} for center, read in asked.answers.items()}
        if any(states >= {"done", "failed"} for states in ends.values()):
            yield "two ends", study, ends
        for center, read_s, status, state, relief in ((c, *each) for c, read in asked.answers.items() for each in read):
            if status == 404 and "done" in ends[asker] and not may_be_lost(center, asked.started_s, read_s):
                yield "lost", study, center
            if state.get("state") == "failed" and not may_be_lost(None, asked.started_s - 30, read_s):
                yield "failed", study, state["reason"]
            if relief and "factors" in relief:
                if numbers_in(relief) != pytest.approx(expected[asked.script, center], rel=1e-4, abs=1e-7):
                    yield "another answer", study, center
                if center != asker and (state["changes"] or any(relief[name] is not None for name in HIDDEN)):
                    yield "shown to another", study, center
            elif relief and not may_be_lost(center, asked.started_s, read_s):
                yield "no relief", study, center, relief


@pytest.mark.parametrize("extent", ["replica", "center"])
def test_faults_cost_time_but_change_no_answer(program, study, tmp_path, extent):
    federation, dice, outages = Deployment(program, study, tmp_path), random.Random(ROUNDS), []
    for replica in federation.replicas:
        replica.set("studies_per_minute", 10_000)
    with federation.running(), ThreadPoolExecutor(4) as threads:
        federation.must_publish(1)
        for replica in federation.replicas:
            program.succeed("backup", "--config", replica.settings, replica.settings.with_suffix(".backup"))
        desks = Desks(federation)
        at_once(range(3), desks.chain)
        expected = {
            (asked.script, center): numbers_in(read[0][3])
            for asked in desks.record.values()
            for center, read in asked.answers.items()
        }
        first, last = (expected[("area-1", place), "area-1"] for place in (0, 2))
        assert first != pytest.approx(last, rel=1e-3), "changes that a chain had lost would pass unseen"
        clients = [threads.submit(desks.feed), *(threads.submit(desks.work, each) for each in range(3))]
        try:
            for fault in ["kill", "pause", "empty"] * ROUNDS:
                time.sleep(dice.uniform(1, 3))
                center, started_s = dice.choice(desks.centers), time.monotonic()
                strike(
                    federation, fault, dice.sample(federation.centers[center], 1 if extent == "replica" else 3), dice
                )
                outages += [(center, started_s, time.monotonic())] * (extent == "center")
        finally:
            desks.stopping.set()
        for client in clients:
            client.result()
        for study_id in list(desks.record)[-60:]:
            for center in desks.centers:
                desks.read(center, study_id)
        at_once(range(3), desks.chain)
    print(Counter(asked.answers[asked.script[0]][0][2].get("reason", "gone") for asked in desks.record.values()))
    assert not (broken := list(broken_promises(desks, expected, outages))), str(broken)
    assert len(desks.record) > 18 and desks.latest > 1
