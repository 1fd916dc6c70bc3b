"""A succession of exports. The equipment lasts, and each steady state is laid over it afresh."""

from __future__ import annotations

from dataclasses import dataclass
from datetime import datetime
from itertools import combinations

import numpy as np

from tieline.importer.cgmes.classes import LOADS, SWITCHES, UNITS
from tieline.importer.cgmes.files import Profile
from tieline.importer.cgmes.layout import Layout
from tieline.importer.cgmes.objects import FLAGS, Objects
from tieline.importer.cgmes.passive import Passive, passive_of
from tieline.importer.model import NONE
from tieline.importer.refusal import BadInput, listed, refuse

LASTING = "boundary", "EQ", "nodes", "TP"
READINGS = """
    EnergyConsumer.p RotatingMachine.p ExternalNetworkInjection.p EquivalentInjection.p EnergySource.activePower
    PowerElectronicsConnection.p StaticVarCompensator.q ACDCConverter.p ACDCConverter.q VsConverter.pPccControl
    VsConverter.qPccControl CsConverter.pPccControl CsConverter.operatingMode Switch.open TapChanger.step
    ShuntCompensator.sections RegulatingControl.enabled RegulatingControl.targetValue CurrentLimit.value
    ApparentPowerLimit.value ActivePowerLimit.value VoltageLimit.value
"""
"""What an SSH must state if the one before did."""
USUAL = {
    "ACDCTerminal.connected": True,
    "Equipment.inService": True,
    "RegulatingCondEq.controlEnabled": False,
    "TapChanger.controlEnabled": False,
    "EquivalentInjection.regulationStatus": False,
    "SynchronousMachine.referencePriority": False,
    "ExternalNetworkInjection.referencePriority": False,
}
"""Likewise, unless it had the value that its absence means."""
POSITIONS = "SvTapStep", "SvShuntCompensatorSections"


def _of(profiles: list[Profile], *kinds: str) -> list[Profile]:
    return [profile for kind in kinds for profile in profiles if profile.kind == kind]


def _union(profiles: list[Profile]) -> Objects:
    _refuse_rivals(profiles)
    return profiles[0].objects if len(profiles) == 1 else Objects.union(each.objects for each in profiles)


def _refuse_rivals(profiles: list[Profile]) -> None:
    """Owners may each describe what they share, such as a base voltage. But a network has one file of each kind."""
    for one, other in combinations(profiles, 2):
        if one.kind == other.kind and (one.objects != other.objects or (one.kind == "SSH" and one.time != other.time)):
            refuse(f"{one.name} and {other.name} are two {one.kind} files for the same objects", _rivals(one, other))


def _rivals(one: Profile, other: Profile) -> list[str]:
    mine, theirs = one.objects, other.objects
    both = sorted(mine.classes.keys() & theirs.classes.keys())
    if one.kind == "boundary":
        names = zip(both, mine.labels(both), theirs.labels(both), strict=True)
        return [name for name, a, b in names if a and b and a != b and mine.classes[name].endswith("Node")]
    if one.kind == "SV":
        return sorted(
            set(mine["SvInjection.TopologicalNode"].values()) & {*theirs["SvInjection.TopologicalNode"].values()}
        )
    shared = [name for name in both if one.kind == "SSH" or mine.classes[name] == "Terminal"]
    # Each owner may repeat the terminals that the boundary set has.
    is_rival = 2 * len(both) > min(len(mine.classes), len(theirs.classes)) or any(
        values[name] != theirs.values.get(attribute, values).get(name, values[name])
        for attribute, values in mine.values.items()
        for name in shared
        if name in values
    )
    return shared * is_rival


@dataclass(frozen=True)
class Equipment:
    objects: Objects
    passive: Passive
    layout: Layout
    owners: list[dict[str, str]]
    """What each EQ file defines."""

    def file_of(self, name: str) -> int:
        return next((index for index, own in enumerate(self.owners) if name in own), NONE)

    @classmethod
    def of(cls, lasting: list[Profile], known: Equipment | None) -> Equipment:
        objects = _union(lasting)
        stated = [" ".join(each.stated("Model.profile")) for each in _of(lasting, "EQ", "nodes")]
        with_nodes = sum("EquipmentOperation" in each for each in stated) >= sum(
            "EquipmentCore" in each for each in stated
        )
        detailed = bool(objects["Terminal.ConnectivityNode"]) and (with_nodes or not _of(lasting, "TP"))
        owners = [each.objects.classes for each in _of(lasting, "EQ")]
        try:
            passive = known.passive if known and not len(objects.of("DCTopologicalNode")) else passive_of(objects)
            objects.asked |= known.objects.asked if known else set()
            return cls(objects, passive, Layout(objects, detailed, passive.countries), owners)
        except BadInput as error:
            if _of(lasting, "boundary") or {need for eq in _of(lasting, "EQ") for need in eq.needs} <= {
                each.id for each in lasting
            }:
                raise
            raise BadInput(f"{error}; it has no boundary set, which may be the cause") from error


@dataclass(frozen=True)
class Export:
    """The last export, with all that it rests on."""

    equipment: Equipment
    objects: Objects
    time: datetime | None
    remarks: list[str]
    lasting: list[Profile]
    hypothesis: Objects
    is_linked: bool
    """The SSH names the equipment that it depends on."""
    open_within: set[str]
    """The switches that were open already when the topology put both their ends on one bus."""
    is_solved: bool
    """It has voltages, and not for another topology."""

    @classmethod
    def of(cls, profiles: list[Profile], earlier: Export | None, needs_voltages: bool) -> Export:
        hypotheses = _of(profiles, "SSH")
        hypothesis = _union(hypotheses)
        lasting, changed = _lasting(profiles, earlier.lasting if earlier else [])
        if not hypotheses:
            raise BadInput("it has no steady state hypothesis (SSH)")
        if not _of(lasting, "EQ"):
            raise BadInput("it has no equipment (EQ)")
        known = earlier.equipment if earlier and changed <= {"TP"} else None
        equipment = known if known and not changed else Equipment.of(lasting, known)
        # Where the voltages are only the solver's start, those that came with the equipment serve.
        solutions = [each for each in _of(profiles, "SV") if needs_voltages or changed or not each.is_only_solution()]
        _refuse_rivals(solutions)
        left_over = [each for each in solutions if _is_left_over(each, hypotheses, profiles + lasting)]
        solved = (each.objects.without(*POSITIONS) if each in left_over else each.objects for each in solutions)
        objects = equipment.objects.in_state(*solved, hypothesis)
        is_solved = needs_voltages and _has_voltages(objects, brings_topology=bool(_of(profiles, "TP")))

        needs = {need for each in hypotheses for need in each.needs}
        is_linked = any(each.id in needs for each in _of(lasting, "EQ"))
        strangers = sorted(hypothesis.classes.keys() - objects.classes.keys())
        open_within = _open_within(objects, equipment.layout)
        if earlier and not _of(profiles, "EQ"):
            if earlier.is_linked and needs and not is_linked:
                raise BadInput("its SSH depends on other equipment than is loaded; export the EQ with it")
            unknown = (each for each in strangers if each not in earlier.hypothesis.classes)
            refuse("objects that the loaded EQ lacks; export the EQ with it", unknown)
        injections = objects.of(*LOADS, *UNITS)
        if len(injections) and hypothesis.classes.keys().isdisjoint(injections):
            raise BadInput("its SSH has none of the loads and units of the EQ")
        if earlier:
            _require_restated(earlier.hypothesis, hypothesis, objects)
        if earlier and not _of(profiles, "TP") and _of(lasting, "TP"):
            opened = sorted(open_within - earlier.open_within)
            refuse("switches that have opened within a bus of the loaded TP; export the TP with it", opened)
            open_within = earlier.open_within

        times = {each.name: each.time for each in hypotheses if each.time}
        remarks = listed("objects of the SSH that the EQ lacks, left out", strangers)
        outdated = (each.name for each in left_over if len(each.objects.of(*POSITIONS)))
        remarks += listed("SV files for another state than the SSH, whose positions are left out", outdated)
        if len(set(times.values())) > 1:
            remarks += listed("SSH files for unlike times, of which the earliest counts", times)
        time = min(times.values(), default=None)
        return cls(equipment, objects, time, remarks, lasting, hypothesis, is_linked, open_within, is_solved)


def _is_left_over(solution: Profile, hypotheses: list[Profile], known: list[Profile]) -> bool:
    """By its header, an SV is not the solution of these. It need not name its SSH, and an exporter may reuse an ID."""
    named = [each for each in hypotheses if each.id in solution.needs]
    times, time = [each.time for each in named or hypotheses if each.time], solution.time
    if time and times and (time < min(times) if named else time not in times):
        return True
    return not named and not solution.needs <= {each.id for each in known}


def _has_voltages(objects: Objects, brings_topology: bool) -> bool:
    """A voltage at a node that an earlier TP lacks shows that the buses are no longer those."""
    stated = set(objects["SvVoltage.TopologicalNode"].values())
    strangers = stated.difference(objects.classes, objects["Terminal.TopologicalNode"].values())
    return strangers != stated and (brings_topology or not strangers)


def _lasting(profiles: list[Profile], kept: list[Profile]) -> tuple[list[Profile], set[str]]:
    """The files that now hold, and the kinds that changed. A topology does not outlast its equipment."""
    lasting, changed = [], set[str]()
    for kind in LASTING:
        new, old = _of(profiles, kind), [] if "EQ" in changed else _of(kept, kind)
        if not new or new == old:
            lasting += old
            continue
        lasting += new
        if [each.objects for each in new] != [each.objects for each in old]:
            changed.add(kind)
    return lasting, changed


def _open_within(objects: Objects, layout: Layout) -> set[str]:
    if layout.detailed:
        return set()
    switches = np.array([each for each in objects.of(*SWITCHES) if layout.is_placed(each, 2)], dtype=object)
    one, other = layout.ends(switches, 0), layout.ends(switches, 1)
    is_closed = ~objects.flags("Switch.open", switches) & objects.closed(one) & objects.closed(other)
    return set(switches[(layout.buses(one) == layout.buses(other)) & ~is_closed])


def _require_restated(earlier: Objects, later: Objects, objects: Objects) -> None:
    """An exporter may leave out an object whose reading is missing, and no default can stand for that."""

    def lost(attribute: str) -> list[str]:
        return sorted(each for each in earlier[attribute].keys() - later[attribute].keys() if each in objects.classes)

    for attribute in READINGS.split():
        refuse(f"objects whose {attribute} is no longer stated", lost(attribute))
    for attribute, usual in USUAL.items():
        unusual = (each for each in lost(attribute) if FLAGS.get(earlier[attribute][each].lower()) != usual)
        refuse(f"objects whose {attribute} is no longer stated", unusual)
    controls = np.array(lost(band := "RegulatingControl.targetDeadband"), dtype=object)
    steps = later.flags("RegulatingControl.enabled", controls) & later.flags("RegulatingControl.discrete", controls)
    refuse(f"objects whose {band} is no longer stated", controls[steps & (earlier.numbers(band, controls) != 0)])
