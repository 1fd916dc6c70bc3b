"""Draws reliefs on a running federation, and reads what every center says of them."""

import random
from itertools import count
from math import nan

from studying import HEADER, ask, outcome, with_rows


class Desk:
    """Snapshot 1 is published. `draw` chooses an asker, an outage and an element."""

    def __init__(self, federation, seed):
        self.federation, self.replicas = federation, federation.replicas
        self.dice, self.ids = random.Random(seed), count(2)
        self.stage, self.key = "instant", None
        self.names = {row["key"]: row["id"] for area in self.areas("solutions/1") for row in area["contingencies"]}

    def query(self, is_after=True):
        return f"stage={self.stage}" + (f"&contingency={self.key}" if self.key and is_after else "")

    def areas(self, path):
        return [replica.get(f"/v1/{path}/area?{self.query()}") for replica in self.replicas]

    def draw(self, stage):
        """A violation, a voltage, or a flow with a rating that it just passes. It may open one end of a tie too."""
        dice, self.asker, self.stage = self.dice, self.dice.choice(self.replicas), stage
        rows = self.asker.get(f"/v1/solutions/1/contingencies?status=solved&stage={stage}")["contingencies"]
        outages = sorted(rows, key=lambda each: self.names[each["key"]])
        among = dice.choice([[], [each for each in outages if each["islanding"]], outages, outages])
        self.key = dice.choice(among)["key"] if among else None
        area = self.asker.get(f"/v1/solutions/1/area?{self.query()}")
        violated = [(each["kind"], each["element"]) for each in area["violations"] if each["contingency"] == self.key]
        flows = [("flow", each["element"]) for each in area["branches"] + area["ties"]]
        voltages = [("voltage", each["bus"]) for each in area["buses"]]
        live = [each for each in dice.choice([violated, flows, flows, voltages]) if value_in(area, *each) > 0.1]
        if not live:
            return False
        self.kind, self.element = dice.choice(live)
        self.rows = dice.choice([f"branch,{tie['element']},status,0\n" for tie in area["ties"][:1]] + [""] * 3)
        if self.kind == "flow" and (self.kind, self.element) not in violated:
            rating = round(mva_in(area, self.element) * dice.uniform(0.8, 0.99), 3)
            self.rows += f"branch,{self.element},{'rate_c' if self.key else 'rate_a'},{rating}\n"
        return True

    def relieve(self):
        """Only an open tie may leave nothing to relieve."""
        wanted = {"kind": self.kind, "element": self.element, "contingency": self.key, "stage": self.stage}
        self.study = ask(self.asker, snapshot=1, changes=HEADER + self.rows, relieve=wanted, share="Help")
        self.path, state = f"studies/{self.study}", outcome(self.asker, self.study)
        if (answer := self.asker.call("GET", f"/v1/{self.path}/relief")).status != 200:
            assert "status" in self.rows and answer.status == 409, (str(self), state, answer)
            return False
        self.relief, self.reliefs = answer.json(), [each.get(f"/v1/{self.path}/relief") for each in self.replicas]
        return True

    def publish(self, changes):
        """As the asker's readings. Gives the path of the solution."""
        files, snapshot = self.federation.snapshot_files(1), next(self.ids)
        files[self.asker.center] = with_rows(files[self.asker.center], changes)
        self.federation.publish(snapshot, files)
        return f"solutions/{snapshot}"

    def study_on_top(self, helper, rows):
        order = {"changes": HEADER + rows, "outages": [self.key] * bool(self.key), "with": self.study}
        return f"studies/{outcome(helper, ask(helper, snapshot=1, share='Try', **order))['study']}"

    def value(self, path):
        """NaN if that state has no solution."""
        answer = self.asker.call("GET", f"/v1/{path}/area?{self.query()}")
        return value_in(answer.json(), self.kind, self.element) if answer.status == 200 else nan

    def violations(self, path):
        """The asker's, in the base case and after the outage."""
        return {
            name_of(each): each
            for key in {None, self.key}
            for each in self.asker.get(f"/v1/{path}/area?{self.query(key)}")["violations"]
            if each["contingency"] == key
        }

    def __str__(self):
        state = f"{self.names.get(self.key)}, {self.stage}"
        return f"{self.asker.center}'s {self.kind} {self.element} after {state}, with {self.rows!r}"


def name_of(violation):
    return violation["contingency"], violation["kind"], violation["element"], violation["value"] > violation["limit"]


def branch_in(area, element):
    return next(each for each in area["branches"] + area["ties"] if each["element"] == element)


def mva_in(area, element):
    row = branch_in(area, element)
    ends = [("p_mw", "q_mvar")] if "id" in row else [(f"p_{end}_mw", f"q_{end}_mvar") for end in ("from", "to")]
    return max(abs(complex(row[p] or 0, row[q] or 0)) for p, q in ends)


def value_in(area, kind, element):
    if kind == "voltage":
        return next(each["vm_pu"] or 0 for each in area["buses"] if each["bus"] == element)
    row = branch_in(area, element)
    return row["limit"] * row["loading_percent"] / 100 if row["limit"] else mva_in(area, element)
