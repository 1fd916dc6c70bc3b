"""Accounts for the whole file: what the conversion has not read is harmless by the lists here, or is named."""

from __future__ import annotations

import re

from tieline.importer.cgmes.classes import CONSUMERS, CONVERTERS, DC_SWITCHES, EARTHING, MARKERS, TERMINAL_COUNTS
from tieline.importer.cgmes.layout import Layout
from tieline.importer.cgmes.objects import Objects, local
from tieline.importer.cgmes.passive import DC_OWNER
from tieline.importer.injections import UNUSED_FACTORS
from tieline.importer.model import Model
from tieline.importer.refusal import BadInput, listed, refuse

HARMLESS = {
    "descriptions, and what contains or groups what": r"""
        IdentifiedObject.* Name.* NameType.* BusNameMarker.* ReportingGroup.* PowerSystemResource.* IEC61970CIMVersion.*
        Location.* PositionPoint.* CoordinateSystem.* Diagram.* ACDCTerminal.BusNameMarker Terminal.phases
        Equipment.(EquipmentContainer|aggregate|networkAnalysisEnabled) Conductor.length Line.Region DCLine.Region Bay.*
        (BoundaryPoint|ConnectivityNode|TopologicalNode).((from|to)End.*|isExcludedFromAreaInterchange|ReportingGroup)
        (Non)?ConformLoad.LoadGroup LoadGroup.* SubLoadArea.* EnergyArea.* EquivalentEquipment.* FossilFuel.*
        (Hydro|Thermal|Wind|Solar|Nuclear)(GeneratingUnit|PowerPlant|Pump).* EnergySource.EnergySchedulingType
        DCConverterUnit.* DCNode.* DCTopologicalNode.* ACDCConverterDCTerminal.polarity AuxiliaryEquipment.*
        Switch.(retained|locked) RegulatingControl.discrete Curve.(curveStyle|[xy].?Unit) TapChanger.ltcFlag
        RatioTapChanger.tculControlMode SynchronousMachine.operatingMode BoundaryPoint(Border|.party|.Bound).*
        BasePower.*
    """,
    "nameplates, which are not operational limits": r"""
        .*\.rated[A-Z].* TapChanger.neutralU ShuntCompensator.(nomU|aVRDelay|voltageSensitivity|switchOn.*)
        ProtectedSwitch.breakingCapacity AsynchronousMachine.* BatteryUnit.* PowerElectronicsUnit.m..P
        EnergySource.nominalVoltage ACDCConverter.(baseS|m..P|m..Udc|numberOfValves) CsConverter.m..(Alpha|Gamma|Idc)
        VsConverter.max.*
    """,
    "plans and markets, for which the SSH has the present values": r"""
        GeneratingUnit.* EnergyConsumer.[pq]fixed(Pct)? ControlArea.* TieFlow.* .*Schedule\..* RegularTimePoint.*
        Season.* GrossToNetActivePowerCurve.* CurveData.*
    """,
    "faults, unbalance and dynamics": r"""
        .*\.[rxgb][02n](ch|PerSection)? .*\.(zero|negative|positive)[RX].* .*[Ss]h(ort)?C(ircuit|Current).*
        .*\.(grounded|[rx]ground|inductance|capacitance) MutualCoupling.* BusbarSection.ipMax PowerTransformer\..*
        PowerTransformerEnd.(connectionKind|phaseAngleClock) SeriesCompensator.varistor.* DCLineSegment.length
        (EquivalentInjection|SynchronousMachine|EnergySource|PowerElectronicsConnection).[rx]
        SynchronousMachine.(earthing.*|ikk|mu|sat.*|voltageRegulationRange) LoadResponseCharacteristic..Frequency.*
        ExternalNetworkInjection.(governorSCD|ikSecond|.*Ratio|voltageFactor)
        PetersenCoil.* GroundingImpedance.* EarthFaultCompensator.*
    """,
    "measurements, and results that are solved anew": r"""
        (Measurement|Analog|Discrete|Accumulator|StringMeasurement|Command|SetPoint|ValueAlias|ValueToAlias).*
        Control\..* Limit(Set)?\..* Quality61850.* RaiseLowerCommand.* Sv(?!Injection).* (DC)?TopologicalIsland.*
        ACDCConverter.(idc|uc|udc) CsConverter.(alpha|gamma) VsConverter.(delta|uf|uv)
    """,
    "the inside of a DC link, whose losses and reactive power are taken as stated": r"""
        ACDCConverter.((idle|switching|resistive)Loss|valveU0) CsConverter.target(Alpha|Gamma) DCGround.r
        VsConverter.(droop.*|qShare|targetPWMfactor|targetPhasePcc) DCSeriesDevice.resistance DCShunt.resistance
    """,
    "what counts only for some equipment, or in some states, and is read there": r"""
        ConductingEquipment.BaseVoltage TapChangerTablePoint.* PhaseTapChangerTablePoint.angle
        BoundaryPoint.isDirectCurrent VsConverter.(qPccControl|target[QU]pcc|targetPowerFactorPcc)
    """,
}
"""By the reason, patterns of attributes."""
_HARMLESS = re.compile("|".join(" ".join(HARMLESS.values()).split()))


def is_harmless(attribute: str) -> bool:
    return bool(_HARMLESS.fullmatch(attribute))


def require_known_equipment(objects: Objects, layout: Layout, model: Model) -> None:
    """Whatever has a terminal may carry power. A cut parts its line whether or not anything is connected to it."""
    known = {*TERMINAL_COUNTS, *MARKERS, "PowerTransformer"}
    others = [name for name in layout.terminals if objects.classes.get(name) not in known]
    live = [name for name in others if objects.closed(layout.terminals[name]).any()]
    cuts = objects.of("Cut")
    is_open = objects.flags("Switch.open", cuts, objects.flags("Switch.normalOpen", cuts))
    live += list(cuts[is_open & objects.in_service(cuts)])
    known = {*CONVERTERS, *DC_SWITCHES, "DCLineSegment", "DCGround", "DCBusbar", "DCShunt"}
    live += [name for name in objects[DC_OWNER].values() if objects.classes.get(name) not in known]
    buses = {name: layout.buses(layout.terminals.get(name, [""])) for name in live}
    model.unmodelled_buses = frozenset(model["bus"].name[[bus for each in buses.values() for bus in each if bus >= 0]])
    live = [name for name in live if model.is_own(buses[name]).any()]
    named = (f"{local(objects.classes.get(name, 'the undefined'))} {name}" for name in live)
    refuse("equipment that Tieline does not model", named)
    lines, loads = objects.of("ACLineSegment"), objects.of(*CONSUMERS)
    if len(lines) and len(loads) and not objects.in_service([*lines, *loads]).any():
        raise BadInput("its SSH takes every line and load out of service (Equipment.inService is false)")


def require_one_value(objects: Objects) -> None:
    """Two objects that share an identifier would pass for one."""
    twice = (
        f"{attribute} of {name}"
        for attribute, name in objects.contradicted
        if attribute in objects.asked and not attribute.startswith("IdentifiedObject") and "Region" not in attribute
    )
    refuse("attributes that have two values, as when objects share an identifier", twice)


def unread(objects: Objects) -> list[str]:
    plants = list(objects["GeneratingUnit.normalPF"])
    factors = zip(plants, objects.numbers("GeneratingUnit.normalPF", plants), strict=True)
    remarks = listed(UNUSED_FACTORS, (plant for plant, factor in factors if factor > 0))
    remarks += listed("earthing points, left out", objects.of(*EARTHING))
    left = sorted(each for each in objects.values.keys() - objects.asked if "}" in each or not is_harmless(each))
    for attribute in (each for each in left if "}" not in each):
        remarks += listed(f"objects whose {attribute} is not read", objects.values[attribute])
    return remarks + listed("attributes outside the standard, not read", (local(each) for each in left if "}" in each))
