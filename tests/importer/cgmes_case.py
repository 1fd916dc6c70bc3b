"""Writes small CGMES networks. A reference is text that begins with #, and an enumeration's value begins with @."""

import io
import zipfile
from xml.etree.ElementTree import Element, SubElement, tostring

SPACES = {2: "http://iec.ch/TC57/2013/CIM-schema-cim16#", 3: "http://iec.ch/TC57/CIM100#"}
EUROPEAN = {2: "http://entsoe.eu/CIM/SchemaExtension/3/1#", 3: "http://iec.ch/TC57/CIM100-European#"}
PROFILES = {
    "EQ": ("EquipmentCore/3/1", "CoreEquipment"),
    "SSH": ("SteadyStateHypothesis/1/1", "SteadyStateHypothesis"),
    "TP": ("Topology/4/1", "Topology"),
    "SV": ("StateVariables/4/1", "StateVariables"),
    "EQBD": ("EquipmentBoundary/3/1 EquipmentBoundaryOperation/3/1", "EquipmentBoundary"),
    "TPBD": ("TopologyBoundary/3/1", ""),
}


def of(kind, /, **values):
    return {f"{kind}.{name}": value for name, value in values.items()}


def packed(files):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        for name, content in files.items():
            archive.writestr(name, content)
    return buffer.getvalue()


class Case:
    """An element's terminals are `NAME-1` and so on. With `nodes` each place is a busbar, and without it a bus."""

    def __init__(self, version=3, nodes=True, country="BE"):
        self.version, self.nodes, self.country, self.time = version, nodes, country, "2027-01-01T00:00:00Z"
        self.parts, self.classes, self.levels, self.kv = {part: {} for part in PROFILES}, {}, {}, {}
        self.add("GeographicalRegion", country)
        self.add("SubGeographicalRegion", f"{country}-west", of("SubGeographicalRegion", Region=f"#{country}"))

    def add(self, kind, name, values=(), state=(), part="EQ"):
        self.classes[name] = kind
        self.parts[part][name] = {"IdentifiedObject.name": name, **dict(values)}
        return self.set(name, state) if state else self

    def set(self, name, values, part="SSH"):
        """None takes a value away."""
        self.parts[part].setdefault(name, {}).update(values)
        return self

    def disconnect(self, *terminals):
        for terminal in terminals:
            self.set(terminal, of("ACDCTerminal", connected=False))
        return self

    def _base(self, kv, part="EQ"):
        self.add("BaseVoltage", f"kv{kv}", of("BaseVoltage", nominalVoltage=kv), part=part)
        return f"#kv{kv}"

    def place(self, name, kv=400, beside=None, busbar=True):
        level = self.levels[name] = self.levels.get(beside, f"#{name}-level")
        self.kv[name] = kv
        if not beside:
            self.add("Substation", f"{name}-site", of("Substation", Region=f"#{self.country}-west"))
            self.add(
                "VoltageLevel", level[1:], of("VoltageLevel", Substation=f"#{name}-site", BaseVoltage=self._base(kv))
            )
        if not self.nodes:
            values = of("TopologicalNode", ConnectivityNodeContainer=level, BaseVoltage=self._base(kv))
            return self.add("TopologicalNode", name, values, part="TP")
        self.add("ConnectivityNode", f"{name}-node", of("ConnectivityNode", ConnectivityNodeContainer=level))
        return self.element("BusbarSection", name, [name]) if busbar else self

    def point(self, name, mw=0, mvar=0):
        """A boundary point, where that power leaves. In 2.4 its topological node is named `TN NAME`."""
        self.levels[name], self.kv[name], node = f"#{name}-way", 400, f"{name}-node"
        self.add("Line", f"{name}-way", part="EQBD")
        values = of("ConnectivityNode", ConnectivityNodeContainer=self.levels[name]) | of("IdentifiedObject", name=name)
        self.add("ConnectivityNode", node, values, part="EQBD")
        if self.version == 3:
            self.add(
                "eu:BoundaryPoint", f"{name}-mark", of("eu:BoundaryPoint", ConnectivityNode=f"#{node}"), part="EQBD"
            )
        else:
            values = of(
                "TopologicalNode", ConnectivityNodeContainer=self.levels[name], BaseVoltage=self._base(400, "EQBD")
            )
            values |= of("eu:TopologicalNode", boundaryPoint=True) | of("IdentifiedObject", name=f"TN {name}")
            self.add("TopologicalNode", name, values, part="TPBD")
            self.set(node, of("eu:ConnectivityNode", boundaryPoint=True), "EQBD")
            self.set(node, of("ConnectivityNode", TopologicalNode=f"#{name}"), "TPBD")
        return self.injection(f"{self.country}-{name}", name, mw, mvar)

    def element(self, kind, name, places, values=(), state=()):
        self.add(kind, name, of("Equipment", EquipmentContainer=self.levels[places[0]]) | dict(values), state)
        for number, place in enumerate(places, 1):
            terminal = f"{name}-{number}"
            own = of("Terminal", ConductingEquipment=f"#{name}") | of("ACDCTerminal", sequenceNumber=number)
            self.add("Terminal", terminal, own, of("ACDCTerminal", connected=True))
            if self.nodes:
                self.set(terminal, of("Terminal", ConnectivityNode=f"#{place}-node"), "EQ")
            else:
                self.set(terminal, of("Terminal", TopologicalNode=f"#{place}"), "TP")
        return self

    def line(self, name, one, other, ohms=30, siemens=0):
        return self.element("ACLineSegment", name, [one, other], of("ACLineSegment", r=ohms / 10, x=ohms, bch=siemens))

    def switch(self, name, one, other, is_open=False, kind="Breaker"):
        return self.element(kind, name, [one, other], of("Switch", normalOpen=False), of("Switch", open=is_open))

    def load(self, name, place, mw, mvar=0):
        return self.element("EnergyConsumer", name, [place], state=of("EnergyConsumer", p=mw, q=mvar))

    def injection(self, name, place, mw, mvar=0):
        return self.element(kind := "EquivalentInjection", name, [place], state=of(kind, p=mw, q=mvar))

    def control(self, device, terminal, target, mode="voltage", band=None):
        is_tap = "TapChanger" in self.classes[device]
        owner, kind = ("TapChanger", "TapChangerControl") if is_tap else ("RegulatingCondEq", "RegulatingControl")
        self.add(
            kind,
            name := f"{device}-control",
            of("RegulatingControl", mode=f"@RegulatingControlModeKind.{mode}", Terminal=f"#{terminal}"),
            of("RegulatingControl", enabled=True, discrete=bool(band), targetValue=target, targetDeadband=band)
            | of("RegulatingControl", targetValueUnitMultiplier="@UnitMultiplier.k"),
        )
        return self.set(device, {f"{owner}.{kind}": f"#{name}"}, "EQ").set(device, of(owner, controlEnabled=True))

    def unit(self, name, place, mw, pmax=1000, priority=0, plant=None):
        plant = plant or f"{name}-plant"
        self.add("GeneratingUnit", plant, of("GeneratingUnit", minOperatingP=0, maxOperatingP=pmax, initialP=mw))
        values = of("SynchronousMachine", type="@SynchronousMachineKind.generator", minQ=-900, maxQ=900)
        state = of("RotatingMachine", p=-mw, q=0) | of("SynchronousMachine", referencePriority=priority)
        return self.element(
            "SynchronousMachine", name, [place], values | of("RotatingMachine", GeneratingUnit=f"#{plant}"), state
        )

    def shunt(self, name, place, mvar, sections=1):
        values = of("ShuntCompensator", maximumSections=2, normalSections=0, nomU=self.kv[place])
        values |= of(kind := "LinearShuntCompensator", bPerSection=mvar / self.kv[place] ** 2, gPerSection=0)
        state = of("ShuntCompensator", sections=sections) | of("RegulatingCondEq", controlEnabled=False)
        return self.element(kind, name, [place], values, state)

    def compensator(self, name, place, slope=0, mvar=0):
        values = of(kind := "StaticVarCompensator", capacitiveRating=400, inductiveRating=-800, slope=slope)
        return self.element(kind, name, [place], values, of(kind, q=-mvar))

    def transformer(self, name, *places, ohms=40):
        self.element("PowerTransformer", name, places)
        for number, place in enumerate(places, 1):
            own = ohms * (number == 1 or len(places) == 3) * (self.kv[place] / self.kv[places[0]]) ** 2
            values = of("PowerTransformerEnd", PowerTransformer=f"#{name}", ratedU=self.kv[place], r=0, x=own, g=0, b=0)
            self.add(
                "PowerTransformerEnd",
                f"{name}-end{number}",
                values | of("TransformerEnd", endNumber=number, Terminal=f"#{name}-{number}"),
            )
        return self

    def tap(self, name, end, step, kind="RatioTapChanger", **values):
        own = of("TapChanger", lowStep=-6, highStep=6, neutralStep=0, normalStep=0, neutralU=400, ltcFlag=True)
        own |= of(kind if kind == "RatioTapChanger" else "PhaseTapChanger", TransformerEnd=f"#{end}")
        return self.add(kind, name, own | of(kind, **values), of("TapChanger", step=step, controlEnabled=False))

    def ratio_tap(self, name, end, step, percent=1):
        return self.tap(name, end, step, stepVoltageIncrement=percent)

    def phase_tap(self, name, end, step, degrees=1):
        return self.tap(name, end, step, "PhaseTapChangerLinear", stepPhaseShiftIncrement=degrees, xMax=0)

    def limit(self, place, value, kind="patl", quantity="Current", seconds=None, group="set"):
        sort, name, group = f"{kind}{seconds}", f"{place}-{group}-{kind}{seconds}", f"{place}-{group}"
        word = {"kind": f"@eu:LimitKind.{kind}"} if self.version == 3 else {"limitType": f"@eu:LimitTypeKind.{kind}"}
        self.add(
            "OperationalLimitType",
            sort,
            of("eu:OperationalLimitType", **word) | of("OperationalLimitType", acceptableDuration=seconds),
        )
        holder = "Terminal" if self.classes[place] == "Terminal" else "Equipment"
        self.add("OperationalLimitSet", group, {f"OperationalLimitSet.{holder}": f"#{place}"})
        values = of("OperationalLimit", OperationalLimitSet=f"#{group}", OperationalLimitType=f"#{sort}")
        stated = {f"{quantity}Limit.value": value}
        if self.version == 2:
            return self.add(f"{quantity}Limit", name, values | stated)
        return self.add(f"{quantity}Limit", name, values | {f"{quantity}Limit.normalValue": value}, stated)

    def dc_element(self, kind, name, *nodes):
        form = "ACDCConverterDCTerminal" if kind.endswith("Converter") else "DCTerminal"
        if name not in self.classes:
            self.add(kind, name)
        for number, node in enumerate(nodes, 1):
            self.add("DCNode", node, of("DCNode", DCEquipmentContainer="#Hall"))
            values = of(form, DCConductingEquipment=f"#{name}") | of("DCBaseTerminal", DCNode=f"#{node}")
            self.add(
                form,
                f"{name}-dc{number}",
                values | of("ACDCTerminal", sequenceNumber=number),
                of("ACDCTerminal", connected=True),
            )
        return self

    def dc_line(self, one, other, mw, kind="VsConverter"):
        """`Sender` holds the power and `Receiver` the voltage. `Cable` has no losses."""
        self.add(
            "DCConverterUnit", "Hall", of("DCConverterUnit", operationMode="@DCConverterOperatingModeKind.bipolar")
        )
        for name, place, sends in (("Sender", one, True), ("Receiver", other, False)):
            state = of("ACDCConverter", p=mw if sends else -mw, q=0, targetPpcc=mw * sends, targetUdc=400 * (not sends))
            if kind == "VsConverter":
                state |= of(
                    kind,
                    pPccControl="@Kind.pPcc" if sends else "@Kind.udc",
                    qPccControl="@Kind.reactivePcc",
                    targetQpcc=0,
                )
            else:
                mode, role = ("activePower", "rectifier") if sends else ("dcVoltage", "inverter")
                state |= of(kind, pPccControl=f"@Kind.{mode}", operatingMode=f"@Kind.{role}")
            self.element(
                kind,
                name,
                [place],
                of("ACDCConverter", ratedUdc=400) | of("Equipment", EquipmentContainer="#Hall"),
                state,
            )
            self.dc_element(kind, name, f"{name}-pole", f"{name}-return").dc_element(
                "DCGround", f"{name}-earth", f"{name}-return"
            )
        return self.dc_element("DCLineSegment", "Cable", "Sender-pole", "Receiver-pole").set(
            "Cable", of("DCLineSegment", resistance=0), "EQ"
        )

    def _header(self, root, part):
        def model(part):
            return f"urn:uuid:{'' if 'BD' in part else self.country}{part}"

        header = SubElement(root, "md:FullModel", {"rdf:about": model(part)})
        old, new = PROFILES[part]
        old += " EquipmentOperation/3/1" * (part == "EQ" and self.nodes)
        for profile in old.split() if self.version == 2 else [new]:
            known = {2: f"http://entsoe.eu/CIM/{profile}", 3: f"http://iec.ch/TC57/ns/CIM/{profile}-EU/3.0"}
            SubElement(header, "md:Model.profile").text = known[self.version]
        for key, text in {
            "created": self.time,
            "scenarioTime": self.time,
            "modelingAuthoritySet": self.country,
        }.items():
            SubElement(header, f"md:Model.{key}").text = "all" if "BD" in part and text == self.country else text

    def text(self, part):
        def tag(name):
            return name if ":" in name else f"cim:{name}"

        spaces = {"cim": SPACES[self.version], "eu": EUROPEAN[self.version], "acme": "http://acme.example/cim#"}
        spaces |= {"rdf": "http://www.w3.org/1999/02/22-rdf-syntax-ns#"}
        spaces |= {"md": "http://iec.ch/TC57/61970-552/ModelDescription/1#"}
        self._header(root := Element("rdf:RDF", {f"xmlns:{key}": uri for key, uri in spaces.items()}), part)
        for name, values in self.parts[part].items():
            key = {"rdf:ID": f"_{name}"} if "IdentifiedObject.name" in values else {"rdf:about": f"#_{name}"}
            element = SubElement(root, tag(self.classes[name]), key)
            for attribute, value in values.items():
                text = str(value).lower() if isinstance(value, bool) else str(value)
                if text[0] in "#@":
                    space, _, word = tag(text[1:]).partition(":")
                    target = f"#_{word}" if text[0] == "#" else spaces[space] + word
                    SubElement(element, tag(attribute), {"rdf:resource": target})
                elif value is not None:
                    SubElement(element, tag(attribute)).text = text
        return tostring(root, "unicode")

    def files(self, *parts):
        return {f"{self.country}_{part}.xml": self.text(part) for part in parts or PROFILES if self.parts[part]}


def valley(version=3, nodes=True):
    """A unit at Peak feeds a town at Glen over the lines Upper and Lower."""
    case = Case(version, nodes).place("Peak").place("Glen").line("Upper", "Peak", "Glen").line("Lower", "Peak", "Glen")
    return case.unit("Dam", "Peak", 300, priority=1).control("Dam", "Dam-1", 404).load("Town", "Glen", 300, 50)
