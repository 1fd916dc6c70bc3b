"""Random shifts at a center of three replicas, against a reference that knows only the states after each outage."""

import os
import random
import shutil
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta

import pytest
from constraining import acknowledge_all, handover, live, lose_the_far_center, notes_in
from scene import Scene, write_study

from harness.federation import split
from harness.replica import at_once, wait_until

LINES = {
    "North": ("Vale", "A", 0.06, 100),
    "South": ("Vale", "B", 0.06, 100),
    "Spare": ("Vale", "B", 0.1, 100),
    "Street": ("A", "Town", 0.03, 70),
    "Back": ("B", "Town", 0.05, 70),
    "Lane": ("Vale", "Farm", 0.02, 60),
    "Feeder": ("Farm", "Gate", 0.02, 40),
}
LOW_LIMITS = {"A": 0.95, "B": 0.95, "Town": 0.94}
TIES = ["Tie 1,Hill,Vale,0.002,", "Tie 2,Hill,Vale,0.002,", "Tie 3,Vale,Far,0.02,", "Tie 4,Gate,Village,0.02,"]
MODEL = {
    "bus": [
        "name,base_kv,area,reference,vmin_pu",
        *("Hill,220,1,1,", "Village,220,1,,", "Far,220,3,,"),
        *(f"{bus},220,2,,{LOW_LIMITS.get(bus, '')}" for bus in ("Vale", "A", "B", "Town", "Farm", "Gate")),
    ],
    "switch": ["name,from_bus,to_bus,status", "Coupler,A,B,0"],
    "branch": ["name,from_bus,to_bus,x_pu,rate_a_mva", *TIES, *(",".join(map(str, (n, *r))) for n, r in LINES.items())],
    "gen": ["name,bus,pg_mw,pmax_mw", "Dam,Hill,100,9000"],
    "load": [
        "name,bus,p_mw,q_mvar",
        "Homes,Town,10,0",
        "Mill,B,10,0",
        "Barn,Farm,10,0",
        "Inn,Village,10,0",
        "City,Far,10,0",
    ],
}
OUTAGES = [f"{name},branch,{name}" for name in ("North", "South", "Street", "Back")]
OUTAGES += ["Tower,branch,South", "Tower,branch,Lane"]
ROUNDING = 1e-3


@dataclass
class State:
    """How far an element is past its limit, now and after each outage, in steps of what counts as much worse.

    It is None where the element is dark, or the outage has no solution."""

    now: float | None
    after: dict

    @property
    def worst(self):
        return max((each for each in (self.now, *self.after.values()) if each is not None), default=-99)

    @property
    def excess(self):
        return max(self.now or 0, 0), max(self.worst, 0)


def deadband(name):
    return 0.4 if name in LINES else 0.5


def steps_past(area):
    volts = {bus["name"]: bus["vm_pu"] for bus in area["buses"]}
    found = {name: volts[name] and (limit - volts[name]) / 0.01 for name, limit in LOW_LIMITS.items()}
    for line in area["branches"]:
        is_lit = all(volts[end] for end in LINES[line["name"]][:2])
        found[line["name"]] = ((line["loading_percent"] or 0) - 100) / 5 if is_lit else None
    return found


def states_in(replica, path):
    base = replica.get(f"{path}/area")
    answers = {
        each["id"]: replica.call("GET", f"{path}/area?contingency={each['key']}") for each in base["contingencies"]
    }
    after = {outage: steps_past(answer.json()) if answer.status == 200 else {} for outage, answer in answers.items()}
    now = steps_past(base)
    return {name: State(now[name], {outage: each.get(name) for outage, each in after.items()}) for name in now}


@dataclass
class Course:
    """What the operators must have been told of one element, since its alarm last ended."""

    violated_in: int = 0
    outages: set = field(default_factory=set)
    has_been_now: bool = False
    was_with_the_farm_dark: bool = False
    """Then the tower's outage cut off less than it does with all lines closed."""
    peak: tuple = (0, 0)
    acknowledged: tuple | None = None
    must_stand: bool = False
    """Nothing since the acknowledgement can have raised it."""

    def take(self, snapshot, state, is_late):
        if state.worst < ROUNDING:
            self.must_stand &= state.worst < -ROUNDING
            return
        if self.acknowledged:
            # An outage that adds little to a violation is not listed.
            before = self.peak if is_late else self.acknowledged
            rise = max(state.excess[0] - before[0], state.excess[1] - before[1] - 0.5)
            if rise > 1 + ROUNDING or (state.excess[0] > ROUNDING and not self.has_been_now):
                self.acknowledged = None
        self.must_stand &= bool(self.acknowledged) and state.excess[0] == 0 and state.worst < self.acknowledged[1] + 0.4
        self.violated_in = max(self.violated_in, snapshot)
        self.has_been_now |= state.excess[0] > 0
        self.peak = tuple(map(max, self.peak, state.excess))
        floor = state.now + 0.6 if (state.now or 0) > 0 else ROUNDING
        self.outages |= {outage for outage, each in state.after.items() if (each or 0) > floor}


class Shift:
    def __init__(self, federation, seed):
        self.scene, self.federation, self.draw = Scene(federation), federation, random.Random(seed)
        self.replicas = federation.centers["area-2"]
        self.courses, self.notes, self.seen = {}, [], set()
        self.solution, self.shown, self.solved, self.failed = {}, {}, 0, False
        self.lines, self.began = set(LINES), datetime.now(UTC) - timedelta(seconds=5)
        for center in (1, 2):
            self.scene.revise(center)

    def rows(self):
        draw, own = self.draw, self.draw.choice([40, 80, 100, 120])
        opened = [name for name in sorted(self.lines) if draw.random() < (0.5 if name == "Spare" else 0.07)]
        loads = [f"load,Homes,p,{own * draw.uniform(0.5, 0.6)}", f"load,Homes,q,{own * draw.uniform(0.15, 0.3)}"]
        loads += [f"load,Mill,p,{own * 0.45}", f"load,Barn,p,{draw.choice([5, 20, 21, 30])}"]
        switching = [f"switch,Coupler,status,{draw.randrange(2)}", *(f"branch,{name},status,0" for name in opened)]
        return {1: [f"load,Inn,p,{draw.choice([10, 39.5, 40.5, 45])}"], 2: loads + switching}

    def submit(self, snapshot, rows, centers):
        self.scene.last = snapshot
        for center in centers:
            time = self.began + timedelta(milliseconds=snapshot)
            self.scene.submit(center, rows.get(center, ()), time.isoformat().replace("+00:00", "Z"))

    def take(self, snapshot, path, is_late=False):
        states = states_in(self.replicas[0], path)
        for name, state in states.items():
            if name in self.courses or state.worst > ROUNDING:
                course = self.courses.setdefault(name, Course())
                course.take(snapshot, state, is_late)
                course.was_with_the_farm_dark |= states["Feeder"].now is None and (state.after["Tower"] or 0) > 0
            if name in self.courses and state.worst < -deadband(name) + 0.5:
                self.courses[name].must_stand = False
        if not is_late:
            self.shown, self.failed = states, False
        return states

    def publish(self, rows=None):
        snapshot = self.scene.last + 1
        self.submit(snapshot, self.rows() if rows is None else rows, (1, 2, 3))
        assert self.replicas[0].outcome(snapshot)["state"] == "published"
        self.solution, self.solved = self.take(snapshot, f"/v1/solutions/{snapshot}"), snapshot

    def estimate(self, snapshot, rows, is_late=False):
        turn = live(self.replicas[0])["turn"]
        self.submit(snapshot, rows, (1, 2))
        wait_until(lambda: live(self.replicas[0])["turn"] > turn, "the list has taken the estimate")
        studies = self.replicas[0].get("/v1/studies")["studies"]
        done = [each["study"] for each in studies if (each["snapshot"], each["state"]) == (snapshot, "done")]
        if done:
            self.take(snapshot, f"/v1/studies/{done[0]}", is_late)
        else:
            self.failed |= not is_late
        self.seen.add("failed" if not done else "late" if is_late else "estimate")
        self.work()

    def absence(self):
        lose_the_far_center(self.scene)
        first = self.scene.last + 1
        for snapshot in (first, first + 2, first + 1, first + 3):
            rows = {2: ["load,Homes,q,9000"]} if snapshot == first + 3 else self.rows()
            self.estimate(snapshot, rows, is_late=snapshot == first + 1)
        self.federation.restart(self.federation.centers["area-3"])
        self.publish()

    def revise(self):
        """The rows change places, and the spare line may be retired or come back."""
        self.lines = set(LINES) - set(self.draw.choice([[], ["Spare"]]))

        def edit(model):
            rows = model.splitlines()
            places = [at for at, row in enumerate(rows) if row.split(",")[0] in LINES]
            for at, row in zip(places, self.draw.sample([rows[at] for at in places], len(places)), strict=True):
                rows[at] = row if row.split(",")[0] in self.lines else ""
            return "\n".join(filter(None, rows)) + "\n"

        self.scene.revise(2, edit)
        self.publish()

    def restart(self):
        self.federation.await_in_step("area-2")
        chosen = self.draw.sample(self.replicas, self.draw.choice([1, 3]))
        for replica in chosen:
            self.federation.kill(replica)
        shutil.rmtree(self.scene.folder(2) / f"data/replica-{chosen[0].replica}")
        self.federation.restart(chosen)

    def acknowledge(self, answer, share=0.6):
        """Meanwhile the other replicas make their own books."""
        rows = [row for row in answer["constraints"] if row["alarm"] and self.draw.random() < share]
        writer, note = self.draw.choice(self.replicas), f"Note {len(self.notes)}"

        def call(replica):
            seen = answer | {"constraints": rows}
            return acknowledge_all(replica, seen, note, turn=answer["turn"]) if replica is writer else live(replica)

        assert at_once(self.replicas, call)[self.replicas.index(writer)]["acknowledged"] == [row["id"] for row in rows]
        self.notes += [note] * len(rows)
        for name in (row["title"] for row in rows):
            course = self.courses.setdefault(name, Course())
            course.acknowledged, course.must_stand = self.shown.get(name, State(None, {})).excess, True

    def require_proof(self, name, margin):
        course, state = self.courses[name], self.solution[name]
        assert self.solved >= course.violated_in, "no solution has come since"
        found = [state.now, *(state.after[outage] for outage in course.outages)]
        assert None not in found and max(found) < -margin + ROUNDING, (name, state, course)

    def look(self):
        first, *others = at_once(self.replicas, live)
        assert [each["constraints"] for each in others] == [first["constraints"]] * 2
        assert ("estimate_failed" in [each["kind"] for each in first["cautions"]]) == self.failed
        rows = {row["title"]: row for row in first["constraints"] if row["alarm"]}
        for name, course in list(self.courses.items()):
            row = rows.get(name, {"alarm": "ended", "why": None})
            self.seen |= {row["alarm"], row["why"]}
            # A line that is switched out, or has left the model, has nothing more to show.
            is_excused = name not in self.solution or (
                name in LINES
                and self.solution[name].now is None
                and row["why"] != "not_solved_here"
                and not self.has_lost_load()
            )
            if row["alarm"] in ("acknowledged", "ended"):
                assert course.acknowledged, (name, row, course)
            else:
                assert not course.must_stand, (name, row, course)
                course.acknowledged = None
            if row["alarm"] in ("returned", "ended") and not is_excused:
                self.require_proof(name, deadband(name) * (row["alarm"] == "ended"))
            if row["alarm"] == "ended":
                del self.courses[name]
        return first

    def has_lost_load(self):
        return self.replicas[0].get(f"/v1/solutions/{self.solved}/area")["lost_load_mw"] > 0

    def work(self):
        answer = self.look()
        if self.draw.random() < 0.7:
            self.acknowledge(answer)
            self.look()


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", 3))))
def test_no_danger_is_shown_as_safe_and_no_acknowledgement_is_lost(program, tmp_path, seed):
    study = write_study(tmp_path / "study", MODEL, OUTAGES)
    with split(program, study, tmp_path / "federation", "--deadline", 600, "--cycle", 600).running() as federation:
        shift = Shift(federation, seed)
        steps = [shift.publish] * 50 + [shift.revise] * 4 + [shift.restart] * 2 + [shift.absence] * 2
        for step in (shift.publish, *shift.draw.sample(steps, len(steps))):
            step()
            shift.work()
        shift.publish({})
        shift.acknowledge(shift.look(), share=1)
        for row in shift.look()["constraints"]:
            assert (row["why"], shift.courses[row["title"]].was_with_the_farm_dark) == ("darkens_buses", True)
        assert sorted(notes_in(handover(shift.replicas[-1]))) == sorted(shift.notes)
    assert shift.seen >= {"late", "failed", "ended", "returned", "acknowledged", "not_solved_here", "not_solved_since"}
