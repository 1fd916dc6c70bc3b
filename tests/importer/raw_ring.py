"""A RAW network whose state a test sets: four buses in a ring, and a fifth in another area."""

import cmath
import math
from dataclasses import dataclass, field

LINES = ["1,2,'1'", "1,2,'2'", "2,3,'1'", "2,3,'2'", "3,4,'1'", "4,1,'1'", "2,5,'1'"]


@dataclass
class Ring:
    swing: int = 1
    swing_deg: float = 0
    outsider_deg: float = -1
    ratio: float = 1
    shift_deg: float = 0
    lines: dict = field(default_factory=lambda: dict.fromkeys(LINES, 1))
    loads: dict = field(default_factory=lambda: {"2,'1'": 150, "2,'2'": 50, "3,'1'": 80})
    units: dict = field(default_factory=lambda: {"1,'1'": 100, "3,'1'": 100, "4,'1'": 60, "4,'2'": 60})
    """A load or a unit at 0 MW is out of service."""
    voltages: dict = field(default_factory=dict)
    """By bus, in pu and degrees. Without them the ring is flat, and only the outsider's load fits its voltage."""

    def raw(self):
        far = cmath.rect(1, math.radians(self.outsider_deg))
        drawn = 100 * far * ((1 - far) / (0.005 + 0.05j) - 0.01j * far).conjugate()

        def bus(n):
            kind = 3 if n == self.swing else 2 if n in (1, 3, 4) else 1
            vm, va = self.voltages.get(n, (1.0, self.swing_deg + self.outsider_deg * (n == 5)))
            return f"{n},'B',230,{kind},{1 + n // 5},1,1,{vm},{va},1.1,0.9"

        sections = [
            map(bus, range(1, 6)),
            [
                *(f"{load},{int(mw > 0)},1,1,{mw},10,0,0,0,0,1,1,0" for load, mw in self.loads.items()),
                f"5,'1',1,2,1,{drawn.real:.3f},{drawn.imag:.3f},0,0,0,0,1,1,0",
            ],
            [],
            (f"{unit},{mw},0,300,-300,1.02,0,100,0,1,0,0,1,{int(mw > 0)},100,600,0" for unit, mw in self.units.items()),
            (f"{line},0.005,0.05,0.02,100,0,0,0,0,0,0,{status}" for line, status in self.lines.items()),
            [
                "4,2,0,'T',1,1,1,0,0,2,' ',1",
                "0,0.1,100",
                f"{self.ratio},0,0,0,0,0,0,0,1.1,0.9,1.1,0.9,33,0",
                "1.0,0",
                "1,2,0,'P',1,1,1,0.001,-0.005,2,' ',1",
                "0,0.1,100",
                f"1,0,{self.shift_deg},0,0,0,3,1,10,-10,90,10,31,0",
                "1.0,0",
            ],
            ["1,0,0,10,'OWN'", "2,0,0,10,'OTHER'"],
            *[[]] * 12,
        ]
        lines = (line for section in sections for line in [*section, "0 / END"])
        return "\n".join(["0, 100.00, 33, 0, 1, 60.00", "", "", *lines, "Q", ""]).encode()


def with_circuits(*circuits):
    """With further lines from bus 1 to bus 3."""
    return Ring(lines=dict.fromkeys([*LINES, *(f"1,3,'{each}'" for each in circuits)], 1)).raw()
