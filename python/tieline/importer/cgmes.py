"""CGMES: a network that stays loaded, and takes each later steady state as an update."""

from __future__ import annotations

import io
import re
from contextlib import suppress
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from urllib.parse import unquote_plus
from xml.parsers import expat

import pypowsybl

from tieline.importer.archives import zipped
from tieline.importer.cgmes_values import (
    Ranges,
    converter_powers,
    objects,
    ranges_of,
    require_sound,
    with_spelled_flags,
)
from tieline.importer.powsybl.conversion import Loaded, export_details
from tieline.importer.refusal import BadInput, listed, refuse

KINDS = {
    "boundary": rb"Boundary",
    "SSH": rb"SteadyStateHypothesis",
    "SV": rb"StateVariables",
    "TP": rb"Topology",
    "EQ": rb"Equipment(?:Core|Operation)|CoreEquipment|/Operation",
}
"""By what a file's profiles contain. Diagrams, geography and dynamics have no bearing on the flows."""
INJECTIONS = rb"EnergyConsumer|(?:Non)?ConformLoad|StationSupply|(?:As|S)ynchronousMachine|ExternalNetworkInjection"
OTHER_EQUIPMENT = (
    rb"ACLineSegment|PowerTransformer|SeriesCompensator|Equivalent(?:Branch|Shunt)|EnergySource"
    rb"|(?:Nonl|L)inearShuntCompensator|StaticVarCompensator|(?:Vs|Cs)Converter|PowerElectronicsConnection"
)
HEAD_BYTES = 1 << 16
CONNECTED = re.compile(
    rb'<cim:Terminal rdf:about="([^"]+)">\s*<cim:ACDCTerminal.connected>true</cim:ACDCTerminal.connected>'
    rb"\s*</cim:Terminal>"
)
CONVERTER = re.compile(rb"<cim:((?:Cs|Vs|ACDC)Converter)\s[^>]*(?<!/)>.*?</cim:\1>", re.S)


@dataclass(frozen=True)
class Profile:
    name: str
    content: bytes
    kind: str
    head: bytes

    @property
    def body(self) -> bytes:
        return self.content[len(self.head) :]

    @property
    def end(self) -> bytes:
        """Empty if the file was cut off."""
        return b"".join(re.findall(rb"</\w+:RDF>\s*(?:<!--.*-->\s*)?$", self.content[-HEAD_BYTES:], re.S))

    @property
    def id(self) -> bytes:
        return b"".join(re.findall(rb"FullModel\s[^>]*about=[\"']([^\"']+)", self.head))

    @property
    def needs(self) -> set[bytes]:
        return set(re.findall(rb"Model\.DependentOn\s[^>]*resource=[\"']([^\"']+)", self.head))

    @property
    def time(self) -> datetime | None:
        for text in re.findall(rb"Model\.scenarioTime>\s*([^<\s]+)", self.head):
            time = datetime.fromisoformat(text.decode())
            return time if time.tzinfo else time.replace(tzinfo=UTC)
        return None


def profiles_of(members: dict[str, bytes]) -> list[Profile]:
    profiles = []
    for name, content in members.items():
        if head := re.match(rb".*?</\w+:FullModel>", content[:HEAD_BYTES], re.S):
            stated = b" ".join(re.findall(rb"Model\.profile>([^<]+)", head[0]))
            kinds = [kind for kind, pattern in KINDS.items() if re.search(pattern, stated)]
            if kinds:
                spelled = with_spelled_flags(content) if kinds[0] in ("EQ", "SSH") else content
                profiles.append(Profile(name, spelled, kinds[0], head[0]))
        elif name.lower().endswith(".xml"):
            raise BadInput(f"{name} has no CGMES header, or is cut off")
    return profiles


def _of(profiles: list[Profile], *kinds: str) -> list[Profile]:
    return [profile for profile in profiles if profile.kind in kinds]


def _zipped(profiles: list[Profile]) -> io.BytesIO:
    return zipped({f"{index}_{each.kind}.xml": each.content for index, each in enumerate(profiles)})


def _require_whole(profiles: list[Profile]) -> None:
    for profile in profiles:
        if not profile.end:
            raise BadInput(f"{profile.name} is cut off")


def _name_the_malformed(profiles: list[Profile]) -> None:
    """PowSyBl's message names neither the file nor the line."""
    for profile in profiles:
        try:
            expat.ParserCreate().Parse(profile.content, True)
        except expat.ExpatError as error:
            raise BadInput(f"{profile.name}: {error}") from error


def _joined(profiles: list[Profile], kind: str) -> bytes:
    return b"".join(profile.content for profile in _of(profiles, kind))


def _require_all_equipment(profiles: list[Profile], network: pypowsybl.network.Network) -> None:
    """PowSyBl passes over what it cannot place, as for want of a terminal, a node or the boundary set."""
    taken = {*network.get_identifiables(attributes=[]).index, *network.get_aliases().alias}
    stated = sorted(objects(_joined(profiles, "EQ"), INJECTIONS + b"|" + OTHER_EQUIPMENT))
    lost = (each for each in stated if unquote_plus(each) not in taken and each not in taken)
    refuse("equipment that PowSyBl cannot place in the network", lost)


def _connected(state: list[Profile]) -> set[bytes]:
    return {terminal for each in _of(state, "SSH") for terminal in CONNECTED.findall(each.content)}


def _has_mismatches(state: list[Profile]) -> bool:
    """An estimator's mismatches, among the state variables, are loads that come and go."""
    return any(b":SvInjection" in each.content for each in _of(state, "SV"))


def _converter_losses(state: list[Profile]) -> list[Profile]:
    """The only other state variables that bear on the flows."""
    return [
        replace(each, content=b"".join([each.head, *(found[0] for found in CONVERTER.finditer(each.body)), each.end]))
        for each in _of(state, "SV")
        if b".poleLossP>" in each.content
    ]


class _Live:
    """The network in PowSyBl's memory."""

    def __init__(self, profiles: list[Profile]) -> None:
        network = pypowsybl.network.load_from_binary_buffer(_zipped(profiles))
        _require_all_equipment(profiles, network)
        self.loaded = Loaded(network, export_details(network))
        self.takes_updates = not _has_mismatches(profiles)
        self.has_only_nodes = bool(
            (network.get_voltage_levels(attributes=["topology_kind"]).topology_kind == "NODE_BREAKER").all()
        )
        self._connected, self._switches = _connected(profiles), self._count_switches()

    def update(self, state: list[Profile]) -> None:
        """Half of an SSH says that terminals are still connected, and PowSyBl is spared reading that."""

        def if_news(terminal: re.Match[bytes]) -> bytes:
            return b"" if terminal[1] in self._connected else terminal[0]

        self.takes_updates = False  # One that fails may have been applied in part.
        thinned = [replace(each, content=CONNECTED.sub(if_news, each.content)) for each in _of(state, "SSH")]
        self.loaded.network.update_from_binary_buffer(_zipped(thinned + _converter_losses(state)))
        if (switches := self._count_switches()) != self._switches:  # It adds one for each newly open terminal.
            self.loaded.details = export_details(self.loaded.network)
        self._connected, self._switches, self.takes_updates = _connected(state), switches, True

    def _count_switches(self) -> int:
        return len(self.loaded.network.get_switches(attributes=[]))


@dataclass(frozen=True)
class Cgmes:
    """What the exports so far have established."""

    kept: list[Profile] = field(default_factory=list)
    """The boundary set, the equipment and the topology."""
    injections: set[str] = field(default_factory=set)
    """The equipment's loads and units."""
    stated: set[str] = field(default_factory=set)
    """Those of the last SSH."""
    is_linked: bool = False
    """That SSH names the equipment that it depends on."""
    ranges: Ranges = field(default_factory=dict)
    hypothesis: bytes = b""
    live: _Live | None = None

    def after(self, profiles: list[Profile]) -> Cgmes:
        _require_whole(profiles)
        hypotheses, lasting = _of(profiles, "SSH"), self._completed(profiles)
        if not hypotheses:
            raise BadInput("it has no steady state hypothesis (SSH)")
        if not _of(lasting, "EQ"):
            raise BadInput("it has no equipment (EQ)")
        hypothesis, injections, ranges, earlier = (
            _joined(profiles, "SSH"),
            self.injections,
            self.ranges,
            self.hypothesis,
        )
        if not self._same(lasting, "EQ"):
            equipment = _joined(profiles, "EQ")
            injections, ranges, earlier = objects(equipment, INJECTIONS), ranges_of(equipment), b""
        is_linked = any(ssh.needs & {eq.id for eq in _of(lasting, "EQ")} for ssh in hypotheses)
        stated = objects(hypothesis, INJECTIONS)
        if not _of(profiles, "EQ"):
            if self.is_linked and not is_linked and any(ssh.needs for ssh in hypotheses):
                raise BadInput("its SSH depends on other equipment than is loaded; export the EQ with it")
            unknown = stated - injections - self.stated
            refuse("loads and units that the loaded EQ lacks; export the EQ with it", sorted(unknown))
        if injections and not injections & stated:
            raise BadInput("its SSH has none of the loads and units of the EQ")
        refuse("loads and units that the SSH no longer states", sorted((injections & self.stated) - stated))
        require_sound(hypothesis, ranges, earlier)
        try:
            live = self._brought_to(lasting, _of(profiles, "SSH", "SV"))
        except pypowsybl.PyPowsyblError as error:
            _name_the_malformed(profiles)
            lack = "" if _of(lasting, "boundary") else "; it has no boundary set, which may be the cause"
            raise BadInput(f"PowSyBl cannot read it: {error}{lack}") from error
        live.loaded.details.converter_mw = {} if _converter_losses(profiles) else converter_powers(hypothesis)
        return Cgmes(lasting, injections, stated, is_linked, ranges, hypothesis, live)

    def remarks(self) -> list[str]:
        return listed(
            "loads and units that the SSH does not state, taken as idle", sorted(self.injections - self.stated)
        )

    def _completed(self, profiles: list[Profile]) -> list[Profile]:
        """An earlier topology does not outlast the equipment that it was made for."""
        kept = self.kept if not _of(profiles, "EQ") or self._same(profiles, "EQ") else _of(self.kept, "boundary")
        return [each for kind in ("boundary", "EQ", "TP") for each in _of(profiles, kind) or _of(kept, kind)]

    def _same(self, profiles: list[Profile], kind: str) -> bool:
        new, old = _of(profiles, kind), _of(self.kept, kind)
        return new == old or sorted(each.body for each in new) == sorted(each.body for each in old)

    def _brought_to(self, lasting: list[Profile], state: list[Profile]) -> _Live:
        """Where every level has nodes, the topology follows from the switches."""
        if (
            self.live
            and self.live.takes_updates
            and not _has_mismatches(state)
            and self._same(lasting, "EQ")
            and self._same(lasting, "boundary")
            and (self.live.has_only_nodes or self._same(lasting, "TP"))
        ):
            with suppress(pypowsybl.PyPowsyblError):  # Loading accepts more than an update does.
                self.live.update(state)
                return self.live
        return _Live(lasting + state)


def time_of(profiles: list[Profile]) -> datetime | None:
    return _of(profiles, "SSH")[0].time
