"""Which of an export's files bear on the network, and what each is. Their names say nothing."""

from __future__ import annotations

import io
import re
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime
from functools import cached_property
from xml.etree import ElementTree

from tieline.importer.cgmes.classes import POINT_NODE
from tieline.importer.cgmes.objects import ABOUT, HEADERS, RDF, RESOURCE, Objects, identifier, local
from tieline.importer.refusal import BadInput

BY_HEADER = {
    "boundary": r"Boundary|^(EQ|TP)?_?BD$",
    "SSH": r"SteadyStateHypothesis|^SSH$",
    "SV": r"StateVariables|^SV$",
    "TP": r"Topology|^TP$",
    "EQ": r"EquipmentCore|CoreEquipment|^EQ$",
    "nodes": r"EquipmentOperation",
    "": r"DiagramLayout|GeographicalLocation|Dynamics|ShortCircuit|/Operation|^(DL|GL|DY|SC|OP)$",
}
"""CGMES 2.4's operation profile has the nodes. That of CGMES 3 has measurements, which have no bearing on the flows."""
BY_CONTENT = {
    "EQ": "Terminal.ConductingEquipment",
    "SSH": "ACDCTerminal.connected EnergyConsumer.p RotatingMachine.p Switch.open",
    "TP": "Terminal.TopologicalNode",
    "SV": "SvVoltage.v",
    "boundary": f"{POINT_NODE} ConnectivityNode.boundaryPoint TopologicalNode.boundaryPoint BaseVoltage.nominalVoltage",
}
"""For a file whose header names no profile."""
BEARING_RESULTS = b"SvInjection", b"poleLossP", b"SvTapStep", b"SvShuntCompensatorSections"


@dataclass(frozen=True)
class Profile:
    name: str = field(compare=False)
    content: bytes
    header: dict[str, list[str]] = field(compare=False)

    @cached_property
    def objects(self) -> Objects:
        try:
            return Objects.in_document(ElementTree.fromstring(self.content))
        except ElementTree.ParseError as error:
            raise BadInput(f"{self.name} is cut off or damaged: {error}") from error

    @cached_property
    def kind(self) -> str:
        """What several owners share, such as a border's points or the base voltages, counts as `boundary`."""
        stated = "\n".join(text for key in ("Model.profile", "conformsTo", "keyword") for text in self.stated(key))
        kind = next((kind for kind, pattern in BY_HEADER.items() if re.search(pattern, stated, re.M)), None)
        if kind and not self.stated("Model.profile") and all("}" in each for each in self.objects.classes.values()):
            return ""  # A catalogue, which describes other files.
        if kind is not None and (kind != "EQ" or not self._may_be_shared()):
            return kind
        found = [kind for kind, attributes in BY_CONTENT.items() if self.objects[attributes]]
        owners = set(self.objects.classes_of(self.objects["Terminal.ConductingEquipment"].values()))
        return "boundary" if "boundary" in found and owners == {"Junction"} else next(iter(found), kind or "")

    def _may_be_shared(self) -> bool:
        """Spares parsing a large file for its kind alone."""
        return b"ACLineSegment" not in self.content and b"PowerTransformer" not in self.content

    def is_only_solution(self) -> bool:
        """Of an SV: it is surely whole, and has no value that bears on the flows. That shows without parsing it."""
        is_whole = self.content[-100:].rstrip().endswith(b"RDF>")
        return is_whole and not any(word in self.content for word in BEARING_RESULTS)

    def stated(self, key: str) -> list[str]:
        return self.header.get(key, [])

    @property
    def id(self) -> str:
        return identifier("".join(self.stated("about")))

    @property
    def needs(self) -> set[str]:
        return set(map(identifier, self.stated("Model.DependentOn") + self.stated("requires")))

    @property
    def time(self) -> datetime | None:
        for text in filter(None, self.stated("Model.scenarioTime") + self.stated("startDate")):
            time = datetime.fromisoformat(text)
            return time if time.tzinfo else time.replace(tzinfo=UTC)
        return None


def _is_rdf(content: bytes) -> bool:
    """Raises ParseError unless it begins as XML does."""
    tag = next(ElementTree.iterparse(io.BytesIO(content), ["start"]))[1].tag
    if local(tag) == "RDF" and not tag.startswith(RDF):
        raise ElementTree.ParseError("its root is not in the namespace of RDF")
    return local(tag) == "RDF"


def is_cgmes(members: dict[str, bytes]) -> bool:
    for content in members.values():
        with suppress(ElementTree.ParseError, LookupError):
            if _is_rdf(content):
                return True
    return False


def _header(name: str, content: bytes) -> dict[str, list[str]]:
    for _, element in ElementTree.iterparse(io.BytesIO(content)):
        if local(element.tag) == "DifferenceModel":
            raise BadInput(f"{name} only changes another model; export the whole one")
        if local(element.tag) in HEADERS:
            header = {"about": [element.get(ABOUT, "")]}
            for child in element:
                header.setdefault(local(child.tag), []).append(child.get(RESOURCE) or (child.text or "").strip())
            return header
    return {}


def profiles_of(members: dict[str, bytes]) -> list[Profile]:
    """Each once, in an order that does not depend on the packing."""
    profiles = []
    for name, content in members.items():
        try:
            if _is_rdf(content):
                profiles.append(Profile(name, content, _header(name, content)))
        except (ElementTree.ParseError, LookupError) as error:
            if name.lower().endswith((".xml", ".rdf")) or content.lstrip().startswith((b"<?xml", b"<rdf")):
                raise BadInput(f"{name} is cut off or damaged: {error}") from error
    return sorted((each for each in dict.fromkeys(profiles) if each.kind), key=lambda each: (each.id, each.content))
