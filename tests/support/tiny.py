"""Networks of a few buses, written out as studies."""

from __future__ import annotations

from dataclasses import dataclass, field
from pathlib import Path

from harness.case import PQ, REFERENCE


@dataclass
class Bus:
    area: int
    type: int = PQ
    pd: float = 0
    qd: float = 0
    vm: float = 1
    va: float = 0
    vmax: float = 1.1
    vmin: float = 0.9
    gs: float = 0

    def row(self, number: int) -> str:
        voltages = f"{self.vm!r} {self.va!r} 400 1 {self.vmax} {self.vmin}"
        return f"{number} {self.type} {self.pd} {self.qd} {self.gs} 0 {self.area} {voltages}"


@dataclass
class Unit:
    bus: int
    pg: float = 0
    pmax: float = 2000
    vg: float = 1
    qmin: float = -2000
    qmax: float = 2000
    status: int = 1

    def row(self) -> str:
        return f"{self.bus} {self.pg} 0 {self.qmax} {self.qmin} {self.vg} 100 {self.status} {self.pmax} 0"


@dataclass
class Line:
    start: int = 1
    end: int = 2
    x: float = 0.1
    shift: float = 0
    rate_c: float = 0
    b: float = 0
    status: int = 1
    r: float = 0

    def row(self) -> str:
        circuit = f"{self.r} {self.x} {self.b}"
        return f"{self.start} {self.end} {circuit} 0 0 {self.rate_c} 0 {self.shift} {self.status} -360 360"


@dataclass
class DcLine:
    start: int
    end: int
    pf: float
    vf: float = 1
    vt: float = 1

    def row(self) -> str:
        return f"{self.start} {self.end} 1 {self.pf} 0 0 0 {self.vf} {self.vt} 0 500 -200 200 -200 200 0 0.02"


@dataclass
class Network:
    """By default, a reference bus in one area that feeds 100 MW over one line to a bus in another."""

    buses: list[Bus] = field(default_factory=lambda: [Bus(1, REFERENCE), Bus(2, pd=100)])
    units: list[Unit] = field(default_factory=lambda: [Unit(1, 100)])
    lines: list[Line] = field(default_factory=lambda: [Line()])
    outages: list[str] = field(default_factory=list)
    """Such as "branch-2"."""
    dc_lines: list[DcLine] = field(default_factory=list)

    def write(self, folder: Path) -> Path:
        tables = {
            "dcline": [line.row() for line in self.dc_lines],
            "bus": [bus.row(number) for number, bus in enumerate(self.buses, 1)],
            "gen": [unit.row() for unit in self.units],
            "branch": [line.row() for line in self.lines],
        }
        text = "function mpc = tiny\nmpc.version = '2';\nmpc.baseMVA = 100;\n"
        text += "".join(f"mpc.{name} = [\n" + ";\n".join(rows) + ";\n];\n" for name, rows in tables.items() if rows)
        (folder / "snapshots").mkdir(parents=True)
        (folder / "case.m").write_text(text)
        (folder / "snapshots/1.csv").write_text("table,element,field,value\n")
        rows = [f"{name},{name.replace('-', ',')}\n" for name in self.outages]
        (folder / "contingencies.csv").write_text("id,kind,element\n" + "".join(rows or ["end,,\n"]))
        return folder


def overloaded_with_a_spur() -> Network:
    """Two ties that carry 50 MW each against 40, and an outage that has nothing to do with it."""
    lines = [Line(rate_c=40), Line(rate_c=40), Line(2, 3)]
    return Network([Bus(1, REFERENCE), Bus(2, pd=100), Bus(2)], lines=lines, outages=["branch-3"])
