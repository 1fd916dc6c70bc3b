"""What pypowsybl's tables lack, or give only one voltage level at a time. It is read from the network's XML."""

from __future__ import annotations

import re
from dataclasses import dataclass, field
from xml.etree import ElementTree
from xml.parsers import expat

import pandas as pd

from tieline.importer.injections import FITTED_LOADS, shares_of_exponent
from tieline.importer.powsybl.limits import limits_in
from tieline.importer.refusal import listed

SHARES = ["p_current", "p_impedance", "q_current", "q_impedance"]
READ_EXTENSIONS = """
    activePowerControl coordinatedReactiveControl generatorRemoteReactivePowerControl hvdcAngleDroopActivePowerControl
    referencePriorities slackTerminal standbyAutomaton voltagePerReactivePowerControl voltageRegulation
"""
HARMLESS_EXTENSIONS = """
    .*[pP]osition .*Observability.* observabilityArea .*[mM]easurements .*ShortCircuits? .*Fortescue .*PhaseAngleClock
    .*ToBeEstimated .*GeneratorProperties generatorConnectionLevel dynamicModelInfo cgmes.* cimCharacteristics
    baseVoltageMapping entsoe.* detail loadDetail startup manualFrequencyRestorationReserve referenceTerminals
    hvdcOperatorActivePowerRange lineCouplings
"""
"""Drawings, measurements, faults, dynamics, markets, and where the file came from."""
KNOWN_EXTENSIONS = re.compile("|".join((READ_EXTENSIONS + HARMLESS_EXTENSIONS).split()))


@dataclass
class Details:
    connections: list[tuple[str, int, int]] = field(default_factory=list)
    """A voltage level, and two of its nodes that are one."""
    load_shares: dict[str, list[float]] = field(default_factory=dict)
    fitted_loads: list[str] = field(default_factory=list)
    limits: pd.DataFrame | None = None
    """Where PowSyBl's table would fail, or lack some."""
    unread: dict[str, list[str]] = field(default_factory=dict)
    """By extension, the elements that have it."""

    @classmethod
    def of(cls, xiidm: bytes) -> Details:
        details = cls()
        if any(tag in xiidm for tag in (b"internalConnection", b"zipModel", b"exponentialModel", b"extension ")):
            details._read(xiidm)
        if b"detectionKind" in xiidm and re.search(rb"""Kind=.LOW|GroupIds\d?=.[^"']*,""", xiidm):
            details.limits = limits_in(ElementTree.fromstring(xiidm))
        return details

    def _read(self, xiidm: bytes) -> None:
        within: dict[str, str] = {}
        path = [""]

        def start(name: str, values: dict[str, str]) -> None:
            path.append(tag := name.rpartition(":")[2])
            if path[-2] == "extension" and not KNOWN_EXTENSIONS.fullmatch(tag):
                self.unread.setdefault(tag, []).append(within["extension"])
            match tag:
                case "voltageLevel" | "load" | "extension" if "id" in values:
                    within[tag] = values["id"]
                case "internalConnection":
                    self.connections.append((within["voltageLevel"], int(values["node1"]), int(values["node2"])))
                case "zipModel":
                    self.load_shares[within["load"]] = [float(values[key]) for key in ("c1p", "c2p", "c1q", "c2q")]
                case "exponentialModel":
                    powers = float(values["np"]), float(values["nq"])
                    self.load_shares[within["load"]] = [share for n in powers for share in shares_of_exponent(n)]
                    if not set(powers) <= {0, 1, 2}:
                        self.fitted_loads.append(within["load"])

        parser = expat.ParserCreate()
        parser.StartElementHandler, parser.EndElementHandler = start, lambda _: path.pop()
        parser.Parse(xiidm, True)

    def shares(self, loads: pd.Index) -> pd.DataFrame:
        table = pd.DataFrame(list(self.load_shares.values()), list(self.load_shares), SHARES, dtype=float)
        return table.reindex(loads, fill_value=0.0)

    def remarks(self) -> list[str]:
        unread = (listed(f"elements whose extension {tag} is not read", ids) for tag, ids in self.unread.items())
        return [*listed(FITTED_LOADS, self.fitted_loads), *(line for lines in unread for line in lines)]
