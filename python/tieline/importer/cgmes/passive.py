"""What PowSyBl works out from the equipment: transformers' circuits and tap tables, DC links, and countries.

Its reader skips an object that lacks any attribute of its query, be it only a name. So it is given a file of just
these objects, with defaults for whatever has no bearing on the result. Each is then looked up in what it returns.
"""

from __future__ import annotations

from dataclasses import dataclass
from urllib.parse import quote_plus
from xml.etree.ElementTree import Element, SubElement, tostring

import numpy as np
import pandas as pd
import pypowsybl

from tieline.importer.archives import zipped
from tieline.importer.cgmes.classes import CONVERTERS, DC_SWITCHES, TAPS
from tieline.importer.cgmes.layout import windings_of
from tieline.importer.cgmes.objects import RDF, Objects
from tieline.importer.circuits import tap_steps
from tieline.importer.refusal import refuse

CIM = "http://iec.ch/TC57/CIM100#"
SPACES = {"xmlns:rdf": RDF[1:-1], "xmlns:cim": CIM, "xmlns:md": "http://iec.ch/TC57/61970-552/ModelDescription/1#"}
DC_OWNER = "DCTerminal.DCConductingEquipment ACDCConverterDCTerminal.DCConductingEquipment"
DC_NODE = "DCBaseTerminal.DCNode DCBaseTerminal.DCTopologicalNode"
TAP_END = "RatioTapChanger.TransformerEnd PhaseTapChanger.TransformerEnd"
MOST_STEPS = 10_000

_RANGE = {"TapChanger.lowStep": None, "TapChanger.highStep": None, "TapChanger.neutralStep": None}
_NON_LINEAR = _RANGE | {
    "PhaseTapChangerNonLinear.voltageStepIncrement": None,
    "PhaseTapChangerNonLinear.xMin": np.nan,
    "PhaseTapChangerNonLinear.xMax": 0,
}
_POINT = {"TapChangerTablePoint.step": None} | {f"TapChangerTablePoint.{part}": np.nan for part in ("ratio", *"rxgb")}
NUMBERS: dict[str, dict[str, float | None]] = {
    "PowerTransformerEnd": {
        f"PowerTransformerEnd.{part}": default
        for part, default in {"ratedU": None, "r": 0, "x": None, "g": 0, "b": 0}.items()
    },
    "RatioTapChanger": {**_RANGE, "RatioTapChanger.stepVoltageIncrement": 0},
    "PhaseTapChangerLinear": {
        **_RANGE,
        "PhaseTapChangerLinear.stepPhaseShiftIncrement": None,
        "PhaseTapChangerLinear.xMin": np.nan,
        "PhaseTapChangerLinear.xMax": 0,
    },
    "PhaseTapChangerSymmetrical": {**_NON_LINEAR},
    "PhaseTapChangerAsymmetrical": {**_NON_LINEAR, "PhaseTapChangerAsymmetrical.windingConnectionAngle": None},
    "PhaseTapChangerTabular": {**_RANGE},
    "RatioTapChangerTablePoint": {**_POINT},
    "PhaseTapChangerTablePoint": {**_POINT, "PhaseTapChangerTablePoint.angle": 0},
    "DCLineSegment": {"DCLineSegment.resistance": 0},
    "VsConverter": {"ACDCConverter.ratedUdc": 0},
    "CsConverter": {"ACDCConverter.ratedUdc": 0},
}
"""By class, the attributes that are passed on, each with its default. None is for one that the file must state."""


@dataclass(frozen=True)
class Passive:
    two_windings: pd.DataFrame
    three_windings: pd.DataFrame
    taps: pd.DataFrame
    """By tap changer: its `transformer`, the `side` of its winding from 0, and `what` it changes."""
    steps: pd.DataFrame
    """The model's columns, by tap changer."""
    dc_links: pd.DataFrame
    countries: dict[str, str]
    """By region of substations."""


def passive_of(objects: Objects) -> Passive:
    file = _File(objects)
    taps = file.add_transformers()
    file.add_dc_equipment()
    file.add_regions()
    network = pypowsybl.network.load_from_binary_buffer(zipped({"passive_EQ.xml": tostring(file.root)}))

    steps = []
    for what in ("ratio", "phase"):
        table = getattr(network, f"get_{what}_tap_changer_steps")()
        places = zip(table.index.get_level_values(0), table.side, strict=True)
        steps.append(tap_steps(table).set_axis([file.tap_at[holder, side, what] for holder, side in places]))
    two, three = (
        table[table.index.isin(objects.of("PowerTransformer"))].assign(name=lambda own: objects.labels(own.index))
        for table in (network.get_2_windings_transformers(), network.get_3_windings_transformers())
    )
    links, countries = network.get_hvdc_lines(), network.get_substations().country
    found = {*two.index, *three.index, *steps[0].index, *steps[1].index}
    lost = (each for each in objects.of("PowerTransformer", *TAPS) if each not in found)
    refuse("transformers and tap changers that PowSyBl cannot read", lost)
    paired = {*links.converter_station1_id, *links.converter_station2_id}
    alone = (each for each in objects.of(*CONVERTERS) if each not in paired)
    refuse("converters that are not at the ends of a DC line, which Tieline does not model", alone)
    by_region = {station.removesuffix(" station"): country for station, country in countries.items() if country}
    return Passive(two, three, taps, pd.concat(steps), links, by_region)


class _File:
    """Every element has a voltage level of its own, since PowSyBl allows a level only a thousand nodes."""

    def __init__(self, objects: Objects) -> None:
        self._objects, self._written = objects, set[str]()
        self._points = objects.having(
            "RatioTapChangerTablePoint.RatioTapChangerTable PhaseTapChangerTablePoint.PhaseTapChangerTable"
        )
        self.tap_at: dict[tuple[str, str, str], str] = {}
        self.root = Element("rdf:RDF", SPACES)
        header = SubElement(self.root, "md:FullModel", {"rdf:about": "urn:uuid:passive"})
        SubElement(header, "md:Model.profile").text = "http://iec.ch/TC57/ns/CIM/CoreEquipment-EU/3.0"
        SubElement(header, "md:Model.modelingAuthoritySet").text = "tieline"
        self._add_station("any region", "any", "any")
        self._add("BaseVoltage", "any voltage", {"BaseVoltage.nominalVoltage": "100"})

    def _add(self, kind: str, name: str, values: dict[str, str], like: str = "") -> None:
        """A value that begins with # refers to an object. The numbers are the object's own, or those of `like`."""
        if name in self._written:
            return
        self._written.add(name)
        element, values = SubElement(self.root, f"cim:{kind}"), {"IdentifiedObject.name": "any"} | values
        element.set("rdf:about", f"#_{quote_plus(name)}")
        for attribute, default in NUMBERS.get(kind, {}).items():
            if default is None:
                [number] = self._objects.required(attribute, [like or name])
            else:
                [number] = self._objects.numbers(attribute, [like or name], default)
            if not np.isnan(number):
                values[attribute] = repr(float(number)).removesuffix(".0")
        for attribute, value in values.items():
            child = SubElement(element, f"cim:{attribute}")
            if attribute != "IdentifiedObject.name" and value.startswith(("#", CIM)):
                child.set("rdf:resource", f"#_{quote_plus(value[1:])}" if value[0] == "#" else value)
            else:
                child.text = value

    def _add_station(self, region: str, label: str, wider_label: str) -> None:
        self._add("GeographicalRegion", f"{region} wider", {"IdentifiedObject.name": wider_label or "any"})
        within = {"IdentifiedObject.name": label or "any", "SubGeographicalRegion.Region": f"#{region} wider"}
        self._add("SubGeographicalRegion", region, within)
        self._add("Substation", f"{region} station", {"Substation.Region": f"#{region}"})

    def add_regions(self) -> None:
        objects, regions = self._objects, self._objects.of("SubGeographicalRegion")
        wider = objects.texts("SubGeographicalRegion.Region", regions)
        for names in zip(regions, objects.labels(regions), objects.labels(wider), strict=True):
            self._add_station(*names)

    def _add_terminal(self, equipment: str, number: int) -> str:
        name = f"{equipment} terminal {number}"
        level = {"VoltageLevel.Substation": "#any region station", "VoltageLevel.BaseVoltage": "#any voltage"}
        self._add("VoltageLevel", f"{equipment} level", level)
        within = {"ConnectivityNode.ConnectivityNodeContainer": f"#{equipment} level"}
        self._add("ConnectivityNode", f"{name} node", within)
        place = {"Terminal.ConductingEquipment": f"#{equipment}", "Terminal.ConnectivityNode": f"#{name} node"}
        self._add("Terminal", name, place | {"ACDCTerminal.sequenceNumber": str(number)})
        return f"#{name}"

    def _add_transformer(self, name: str, ends: list[str]) -> None:
        self._add("PowerTransformer", name, {})
        for number, end in enumerate(ends, 1):
            values = {"PowerTransformerEnd.PowerTransformer": f"#{name}", "TransformerEnd.endNumber": str(number)}
            values["TransformerEnd.Terminal"] = self._add_terminal(name, number)
            self._add("PowerTransformerEnd", f"{name} end {number}", values, like=end)

    def add_transformers(self) -> pd.DataFrame:
        """PowSyBl would fold a second tap changer of one kind into the first, so that gets a twin transformer."""
        objects, windings = self._objects, windings_of(self._objects)
        taps_at, rows = objects.having(TAP_END), {}
        for name, ends in windings.items():
            self._add_transformer(name, ends)
            for side, end in enumerate(ends):
                for tap in (tap for tap in taps_at.get(end, ()) if objects.classes[tap] in NUMBERS):
                    what = "ratio" if objects.classes[tap] == "RatioTapChanger" else "phase"
                    holder, word = name, ("ONE", "TWO", "THREE")[side] if len(ends) == 3 else ""
                    if (holder, word, what) in self.tap_at:
                        self._add_transformer(holder := f"{tap} twin", ends)
                    self.tap_at[holder, word, what], rows[tap] = tap, (name, side, what)
                    self._add_tap(tap, what.title(), f"#{holder} end {side + 1}")
        return pd.DataFrame(list(rows.values()), list(rows), ["transformer", "side", "what"])

    def _add_tap(self, tap: str, what: str, end: str) -> None:
        objects, kind = self._objects, self._objects.classes[tap]
        low, high = (objects.required(f"TapChanger.{edge}Step", [tap])[0] for edge in ("low", "high"))
        refuse("tap changers with a senseless range of steps", [tap] * (not 0 <= high - low <= MOST_STEPS))
        values = {f"{what}TapChanger.TransformerEnd": end, "TapChanger.normalStep": str(int(low))}
        values |= {"TapChanger.neutralU": "1", "TapChanger.ltcFlag": "false"}
        table = objects[link := f"{kind}.{what}TapChangerTable"].get(tap, "")
        if points := self._points.get(table):
            positions = np.sort(objects.required("TapChangerTablePoint.step", points))
            refuse("tap changers whose table lacks or repeats a step", [tap] * bool((np.diff(positions) != 1).any()))
            values[link] = f"#{table}"
            for point in points:
                within = {f"{what}TapChangerTablePoint.{what}TapChangerTable": f"#{table}"}
                self._add(f"{what}TapChangerTablePoint", point, within)
        elif kind == "RatioTapChanger":
            objects.required("RatioTapChanger.stepVoltageIncrement", [tap])
        elif kind == "PhaseTapChangerTabular":
            refuse("tap changers without their table", [tap])
        self._add(kind, tap, values)

    def add_dc_equipment(self) -> None:
        objects = self._objects
        mode = {"DCConverterUnit.operationMode": f"{CIM}DCConverterOperatingModeKind.monopolarGroundReturn"}
        self._add("DCConverterUnit", "any unit", mode)
        terminals, nodes = objects.having(DC_OWNER), objects[DC_NODE]
        order = objects["ACDCTerminal.sequenceNumber"]
        for name in objects.of(*CONVERTERS, *DC_SWITCHES, "DCLineSegment", "DCGround"):
            kind = objects.classes[name]
            self._add("DCSwitch" if kind in DC_SWITCHES else kind, name, {"Equipment.EquipmentContainer": "#any unit"})
            if kind in CONVERTERS:
                self._add_terminal(name, 1)
            own = sorted(terminals.get(name, []), key=lambda terminal: (order.get(terminal, ""), terminal))
            is_whole = len(own) == (1 if kind == "DCGround" else 2) and all(each in nodes for each in own)
            refuse("DC equipment that lacks a terminal or a node", [name] * (not is_whole))
            form = "ACDCConverterDCTerminal" if kind in CONVERTERS else "DCTerminal"
            for number, terminal in enumerate(own, 1):
                self._add("DCNode", nodes[terminal], {"DCNode.DCEquipmentContainer": "#any unit"})
                values = {f"{form}.DCConductingEquipment": f"#{name}", "DCBaseTerminal.DCNode": f"#{nodes[terminal]}"}
                self._add(form, terminal, values | {"ACDCTerminal.sequenceNumber": str(number)})
