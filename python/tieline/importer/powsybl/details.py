"""What pypowsybl's tables lack, or give only one voltage level at a time. It is read from the network's XML."""

from __future__ import annotations

from dataclasses import dataclass, field
from xml.parsers import expat

import pandas as pd

from tieline.importer.refusal import listed

SHARES = ["p_current", "p_impedance", "q_current", "q_impedance"]


@dataclass
class Details:
    connections: list[tuple[str, int, int]] = field(default_factory=list)
    """A voltage level, and two of its nodes that are one."""
    load_shares: dict[str, list[float]] = field(default_factory=dict)
    fitted_loads: list[str] = field(default_factory=list)
    converter_mw: dict[str, float] = field(default_factory=dict)
    """What each draws from its bus, by a CGMES export that does not state the converters' losses."""

    @classmethod
    def of(cls, xiidm: bytes) -> Details:
        details = cls()
        if any(tag in xiidm for tag in (b"internalConnection", b"zipModel", b"exponentialModel")):
            details._read(xiidm)
        return details

    def _read(self, xiidm: bytes) -> None:
        within: dict[str, str] = {}

        def start(name: str, values: dict[str, str]) -> None:
            match name.rpartition(":")[2]:
                case ("voltageLevel" | "load") as tag:
                    within[tag] = values["id"]
                case "internalConnection":
                    self.connections.append((within["voltageLevel"], int(values["node1"]), int(values["node2"])))
                case "zipModel":
                    self.load_shares[within["load"]] = [float(values[key]) for key in ("c1p", "c2p", "c1q", "c2q")]
                case "exponentialModel":
                    # The parabola that has the slope and curvature of V^n at 1 pu. It is exact for n of 0, 1 and 2.
                    powers = float(values["np"]), float(values["nq"])
                    self.load_shares[within["load"]] = [
                        share for n in powers for share in (n * (2 - n), n * (n - 1) / 2)
                    ]
                    if not set(powers) <= {0, 1, 2}:
                        self.fitted_loads.append(within["load"])

        parser = expat.ParserCreate()
        parser.StartElementHandler = start
        parser.Parse(xiidm, True)

    def shares(self, loads: pd.Index) -> pd.DataFrame:
        table = pd.DataFrame(list(self.load_shares.values()), list(self.load_shares), SHARES, dtype=float)
        return table.reindex(loads, fill_value=0.0)

    def remarks(self) -> list[str]:
        return listed("loads whose exponents became parts of constant power, current and impedance", self.fitted_loads)
