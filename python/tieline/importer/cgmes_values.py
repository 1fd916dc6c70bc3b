"""Values of a steady state hypothesis for which PowSyBl would quietly take others."""

from __future__ import annotations

import re
from urllib.parse import unquote_plus

from tieline.importer.refusal import refuse

POWERS = {
    b"EnergyConsumer": rb"EnergyConsumer|(?:Non)?ConformLoad|StationSupply",
    b"RotatingMachine": rb"(?:As|S)ynchronousMachine",
    b"ExternalNetworkInjection": rb"ExternalNetworkInjection",
    b"EquivalentInjection": rb"EquivalentInjection",
}
"""By the class that defines p and q, those that must state them."""
POSITIONS = b"Switch.open", b"TapChanger.step", b"ShuntCompensator.sections"
FLAG = re.compile(
    rb"(\.(?:open|normalOpen|retained|connected|inService|controlEnabled|enabled|discrete|ltcFlag|regulationStatus"
    rb"|regulationCapability|exponentModel)>)\s*([01])\s*<"
)
IDENTIFIER = rb"""rdf:(?:ID|about)=["'](?:#|urn:uuid:)?_?([^"']+)"""

Ranges = dict[bytes, dict[str, tuple[float, float]]]
"""By attribute and object, the least and the most."""


def with_spelled_flags(content: bytes) -> bytes:
    """XML's 1 is true, and PowSyBl reads it as false."""
    return FLAG.sub(lambda flag: flag[1] + (b"true<" if flag[2] == b"1" else b"false<"), content)


def objects(content: bytes, classes: bytes) -> set[str]:
    return set(map(bytes.decode, re.findall(rb"<cim:(?:%b)\s+%b" % (classes, IDENTIFIER), content)))


def _values(content: bytes, attribute: bytes) -> dict[str, bytes]:
    values, identifier = {}, re.compile(IDENTIFIER)
    for found in re.finditer(rb"<cim:%b>([^<]*)" % re.escape(attribute), content):
        owner, start = None, found.start()
        while not owner and (start := content.rfind(b"rdf:", 0, start)) >= 0:
            owner = identifier.match(content, start)
        values[owner[1].decode() if owner else ""] = found[1]
    return values


def ranges_of(equipment: bytes) -> Ranges:
    low, high = _values(equipment, b"TapChanger.lowStep"), _values(equipment, b"TapChanger.highStep")
    most = _values(equipment, b"ShuntCompensator.maximumSections")
    return {
        b"TapChanger.step": {tap: (float(low[tap]), float(high[tap])) for tap in low.keys() & high.keys()},
        b"ShuntCompensator.sections": {shunt: (0, float(count)) for shunt, count in most.items()},
    }


def converter_powers(hypothesis: bytes) -> dict[str, float]:
    return {unquote_plus(name): float(value) for name, value in _values(hypothesis, b"ACDCConverter.p").items()}


def require_sound(hypothesis: bytes, ranges: Ranges, earlier: bytes) -> None:
    """`earlier` is the last one for the same equipment, if any."""
    for owner, classes in POWERS.items():
        stating = objects(hypothesis, classes)
        for attribute in (owner + b".p", owner + b".q"):
            if len(re.findall(rb"<cim:%b>\s*[-+]?[\d.]" % attribute, hypothesis)) < len(stating):
                stated = {name for name, value in _values(hypothesis, attribute).items() if re.search(rb"\d", value)}
                refuse(f"objects without {attribute.decode()}", sorted(stating - stated))
    for attribute, limits in ranges.items():
        positions = {name: float(value) for name, value in _values(hypothesis, attribute).items() if name in limits}
        beyond = (name for name, position in positions.items() if not limits[name][0] <= position <= limits[name][1])
        refuse(f"objects whose {attribute.decode()} is out of its range", beyond)
    for attribute in POSITIONS:
        if hypothesis.count(attribute) < earlier.count(attribute):
            lost = _values(earlier, attribute).keys() - _values(hypothesis, attribute).keys()
            refuse(f"objects whose {attribute.decode()} is no longer stated", sorted(lost))
