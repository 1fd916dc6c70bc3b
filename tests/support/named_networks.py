"""Small named models, published on real replicas, with all centers' answers read as one."""

from contextlib import contextmanager
from tempfile import mkdtemp

from harness.federation import split


def rows_of(text):
    """Semicolons part them."""
    return [row.strip() for row in text.split(";") if row.strip()]


def extended(tables, **more):
    return tables | {name: f"{tables[name]}; {rows}" if name in tables else rows for name, rows in more.items()}


def write_study(folder, tables, outages, readings=""):
    model = [line for name, text in tables.items() for line in (f"[{name}]", *rows_of(text))]
    (folder / "snapshots").mkdir(parents=True)
    for name, lines in {
        "case.csv": ["tieline model,1", "base_mva,100", *model, "[end]"],
        "contingencies.csv": ["id,kind,element", *rows_of(outages), "end,,"],
        "snapshots/1.csv": ["table,element,field,value", *rows_of(readings), "end,,,"],
    }.items():
        (folder / name).write_text("\n".join(lines) + "\n")
    return folder


class Solution:
    def __init__(self, federation):
        self.federation = federation
        publication = federation.publish(1, federation.snapshot_files(1))
        assert publication.solution, publication.outcome
        self.keys = {row["id"]: row["key"] for row in self.rows("contingencies")}

    def areas(self, outage=None, stage="instant"):
        query = f"stage={stage}" + (f"&contingency={self.keys[outage]}" if outage else "")
        return [replica.get(f"/v1/solutions/1/area?{query}") for replica in self.federation.replicas]

    def rows(self, name, outage=None, stage="instant"):
        """Of the state after that outage."""
        return [row for area in self.areas(outage, stage) for row in area.get(name, [])]

    def values(self, name, field, outage=None, stage="instant"):
        return {row["name"]: row[field] for row in self.rows(name, outage, stage)}

    def listed(self, name, outage=None, stage="instant"):
        """What the base case's answer has about that outage."""
        return [row for row in self.rows(name, stage=stage) if row["contingency"] == self.keys.get(outage)]

    def lost_mw(self, outage, stage="instant"):
        """Load and generation. The list of losses and the outage's own state must agree on them."""
        fields = "lost_load_mw", "lost_generation_mw"
        listed, before, after = (
            [sum(row[field] for row in rows) for field in fields]
            for rows in (self.listed("losses", outage, stage), self.areas(), self.areas(outage, stage))
        )
        assert all(abs(was + lost - now) < 1e-3 for was, lost, now in zip(before, listed, after, strict=True))
        return [round(mw, 3) for mw in listed]

    def verdict(self, outage, stage="instant"):
        rows = self.federation.replicas[0].get(f"/v1/solutions/1/contingencies?stage={stage}")["contingencies"]
        return next(row for row in rows if row["key"] == self.keys[outage])

    def verify(self, snapshot=1):
        for settings in self.federation.folder.glob("centers/*/replica-0.toml"):
            self.federation.program.succeed("verify", "--config", settings, snapshot, "--outages", 0)


@contextmanager
def published(program, scratch, tables, outages, *options, readings=""):
    folder = scratch / mkdtemp(dir=scratch)
    study = write_study(folder / "study", tables, outages, readings)
    with split(program, study, folder / "federation", "--replicas", 1, *options).running() as federation:
        yield Solution(federation)


VALLEY = {
    "bus": "name,base_kv,reference,area,vmin_pu,busbar; Hill,400,1,1,,1; Vale,400,,1,0.95,1; Coast,400,,2,,1",
    "branch": "name,from_bus,to_bus,r_pu,x_pu,status; North,Hill,Vale,0.002,0.05,1; South,Hill,Vale,0.002,0.05,1;"
    "Tie,Hill,Coast,0.002,0.03,1",
    "gen": "name,bus,pg_mw,pmax_mw,qg_mvar,qmin_mvar,qmax_mvar,vg_pu,regulates,status; Main,Hill,300,2000,0,,,1,1,1",
    "load": "name,bus,p_mw,q_mvar,status; Town,Vale,300,90,1; Port,Coast,40,5,1",
}
"""Hill feeds Vale over two lines. With one of them, Vale is under its VMIN."""
