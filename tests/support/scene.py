"""A federation of a few named buses, which a test steps through readings, models and absences."""

import json
import re
from dataclasses import replace

from studying import HEADER, ask, outcome, with_rows

import tieline
from harness.federation import now

TOWN = {
    "bus": ["name,base_kv,area,reference", "Hill,220,1,1", "Vale,220,2,", "Town,220,2,", "Farm,220,2,"],
    "branch": [
        "name,from_bus,to_bus,x_pu,rate_a_mva",
        *("North,Vale,Town,0.01,100", "South,Vale,Town,0.01,100", "Lane,Vale,Farm,0.01,100"),
        *("Tie 1,Hill,Vale,0.01,", "Tie 2,Hill,Vale,0.01,"),
    ],
    "gen": ["name,bus,pg_mw,pmax_mw", "Dam,Hill,100,2000"],
    "load": ["name,bus,p_mw,q_mvar", "Homes,Town,80,0", "Barn,Farm,20,0"],
}
"""It is secure. Snapshots call the homes load 1, and the barn load 2."""


def model_text(tables):
    body = "".join(f"[{name}]\n" + "".join(f"{row}\n" for row in rows) for name, rows in tables.items())
    return f"tieline model,1\nbase_mva,100\n{body}[end]\n"


def rows_text(*rows):
    return HEADER + "".join(f"{row}\n" for row in rows)


class Scene:
    """Centers go by their numbers. Each has one replica."""

    def __init__(self, federation):
        self.federation, self.last, self.queries = federation, 0, {}
        self.files = federation.snapshot_files(1)

    def __getitem__(self, center):
        return self.federation.centers[f"area-{center}"][0]

    def folder(self, center):
        return self.federation.folder / f"centers/area-{center}"

    def submit(self, center, rows=(), measured_at=None):
        body = with_rows(self.files[f"area-{center}"], rows_text(*rows))
        self[center].submit(self.last, measured_at or now(), body, self.queries.get(center, ""))

    def publish(self, rows=None, snapshot=None, measured_at=None):
        """`rows` are by center."""
        self.last = snapshot or self.last + 1
        centers = range(1, len(self.files) + 1)
        for center in centers:
            self.submit(center, (rows or {}).get(center, ()), measured_at)
        for center in centers:
            assert (state := self[center].outcome(self.last))["state"] == "published", state

    def revise(self, center, edit=lambda model: model, outages=None):
        """Registers an edited model. From then on, the center states only the rows that a test gives."""
        folder = self.folder(center)
        (model,) = folder.glob("model.*")
        listed = "\n".join(["id,kind,element", *outages, "end,,\n"]) if outages else None
        files = {"case": edit(model.read_text()), "contingencies": listed or (folder / "contingencies.csv").read_text()}
        admin = replace(self[center], token=(folder / "keys/admin.token").read_text().strip())
        path = f"/v1/models?rank={admin.get('/v1/models/ranks')['next_rank']}"
        version = admin.succeed("POST", path, json.dumps(files).encode()).json()["model_version"]
        admin.hang_up()
        self.queries[center] = f"&model_version={version}&partial=true"
        self.files[f"area-{center}"] = rows_text("end,,,").encode()

    def read(self, center, view="area"):
        return self[center].get(f"/v1/solutions/latest/{view}")

    def study(self, center, **order):
        """Its state, with its `area` and `differences` if it is done."""
        state = outcome(self[center], ask(self[center], **({"snapshot": self.last} | order)))
        views = ("area", "differences") if state["state"] == "done" else ()
        return state | {view: self[center].get(f"/v1/studies/{state['study']}/{view}") for view in views}

    def command(self, name, center, *words):
        return self.federation.program.run(name, self.folder(center), *words)

    def client(self, center):
        return tieline.Client.from_folder(self.folder(center), "submit")

    def metrics(self, center):
        text = self[center].succeed("GET", "/metrics").body.decode()
        return {series: float(value) for series, value in re.findall(r"(?m)^(tieline_\S+) (\S+)$", text)}

    def link(self, center, more=""):
        return f"{self[center].url}/#token={self[center].token}{more}"


def with_table(name, rows):
    """An edit for `Scene.revise`."""
    return lambda model: re.sub(rf"\[{name}\]\n[^\[]*", "\n".join([f"[{name}]", *rows, ""]), model)


def write_study(folder, model, outages):
    """`model` is a named model's tables, or a `Network`."""
    if isinstance(model, dict):
        (folder / "snapshots").mkdir(parents=True)
        (folder / "case.csv").write_text(model_text(model))
        (folder / "snapshots/1.csv").write_text(HEADER)
    else:
        model.write(folder)
    (folder / "contingencies.csv").write_text("\n".join(["id,kind,element", *outages, "end,,\n"]))
    return folder
