"""The classes of equipment that the model has a place for."""

from __future__ import annotations

BREAKERS = "Breaker", "DisconnectingCircuitBreaker", "Fuse", "Recloser"
"""The switches that clear a fault."""
SWITCHES = (
    *BREAKERS,
    *("Switch", "Disconnector", "LoadBreakSwitch", "ProtectedSwitch", "GroundDisconnector", "Jumper", "Sectionaliser"),
)
LINES = "ACLineSegment", "EquivalentBranch", "SeriesCompensator"
CONSUMERS = "EnergyConsumer", "ConformLoad", "NonConformLoad", "StationSupply"
LOADS = *CONSUMERS, "EnergySource", "AsynchronousMachine"
UNITS = "EquivalentInjection", "ExternalNetworkInjection", "SynchronousMachine", "PowerElectronicsConnection"
STEPPED_SHUNTS = "LinearShuntCompensator", "NonlinearShuntCompensator"
CONVERTERS = "VsConverter", "CsConverter"
PHASE_TAPS = tuple(
    f"PhaseTapChanger{kind}" for kind in ("Linear", "NonLinear", "Symmetrical", "Asymmetrical", "Tabular")
)
TAPS = "RatioTapChanger", *PHASE_TAPS
DC_SWITCHES = "DCSwitch", "DCBreaker", "DCDisconnector", "DCSeriesDevice"
"""With what else joins two nodes of a converter station."""
EARTHING = "Ground", "GroundingImpedance", "PetersenCoil"
MARKERS = "BusbarSection", "Junction", *EARTHING
"""They have a terminal, and carry nothing."""

POINT_NODE = "BoundaryPoint.ConnectivityNode CommonResponsibilityPoint.ConnectivityNode"
"""Newer boundary sets state it through the class that a boundary point is a kind of."""

TERMINAL_COUNTS = dict.fromkeys((*SWITCHES, *LINES), 2) | dict.fromkeys(
    (*LOADS, *UNITS, *STEPPED_SHUNTS, *CONVERTERS, "EquivalentShunt", "StaticVarCompensator"), 1
)

POWERS = {
    ("EnergyConsumer.p", "EnergyConsumer.q"): CONSUMERS,
    ("EnergySource.activePower", "EnergySource.reactivePower"): ("EnergySource",),
    ("RotatingMachine.p", "RotatingMachine.q"): ("AsynchronousMachine", "SynchronousMachine"),
} | {(f"{kind}.p", f"{kind}.q"): (kind,) for kind in UNITS if kind != "SynchronousMachine"}
"""By the attributes of the power that is drawn, the classes that state it."""
