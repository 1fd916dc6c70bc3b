"""Changes each attribute of a rich file alone, and fails if one has no effect without being harmless.

An attribute may count at only some objects, so they are tried in a seeded order. Runs in the importer's Python.
"""

import copy
import random
import re
import sys
from collections import defaultdict
from pathlib import Path
from xml.etree import ElementTree

import numpy as np
import pandapower
import pandas as pd
from pypowsybl import network

from tieline.importer.cgmes.account import is_harmless
from tieline.importer.options import Options
from tieline.importer.reader import Reader
from tieline.importer.refusal import BadInput

sys.path.append(str(Path(__file__).parent))
from cgmes_case import of, packed, valley
from rich_pandapower import rich_net

FORM, FILE = sys.argv[1], Path(sys.argv[2], "export")
HARMLESS_IN_IIDM = r"""
    network\..* .*\.name .*\.[pq][123]? .*\.ratedS.? .*\.solved.* substation.(tso|geographicalTags) alias.* property.*
    generator.(energySource|isCondenser) load.loadType switch.retained hvdcLine.maxP temporaryLimit.fictitious
    (area|areaBoundary|cgmes.*|cimCharacteristics|baseVoltage|tapChanger|model|detail)\..*
"""

HARMLESS_IN_PANDAPOWER = r"""
    .*\.(geo|std_type|controllable|curve_style|id_\w+|tap2?_(min|max)) (bus|load|s?gen|storage|line).type
    (load|s?gen|storage).sn_mva storage.(m.._e_mwh|soc_percent) .*\.slack_weight trafo3w.(vkr?0.*|vector_group)
    sgen.current_source shunt.max_step trafo.oltc ext_grid.m.._q_mvar dcline.max_p_mw
"""
"""For faults, plans and optimal flows, or for options that are named if a file stores them."""
NODE = "code=8 name=12 ~equivalent=1 type=1 kv=6 pl=7 ql=7 pg=7 qg=7 pmin=7 pmax=7 qmin=7 qmax=7 ~droop=5 ~primary=7"
UCTE_FIELDS = {
    "##ZBE": f"{NODE} ~fault=7 ~x_to_r=7 ~fuel=1",
    "##ZXX": "code=8 ~name=12 ~equivalent=1 type=1 ~kv=6 pl=7 ql=7 pg=7 qg=7",
    "##L": "one=8 other=8 order=1 status=1 r=6 x=6 b=8 limit=6 name=12",
    "##T": "one=8 other=8 order=1 status=1 kv1=5 kv2=5 ~mva=5 r=6 x=6 b=8 g=6 limit=6 name=12",
    "##R": "one=8 other=8 order=1 du=5 count=2 step=3 kv=5 angle_du=5 theta=5 angle_count=2 angle_step=3 mw=5 kind=4",
}
"""By block, with their widths. A tilde marks a harmless one. An X-node that regulates is named for its type."""
UCTE_RECORDS = {
    "##ZBE": [
        "BHILL_11 Hill 0 3 400.0 10.0 5.0 -300.0 -9.0 0.0 -900.0 900.0 -900.0 4.0 50.0 9000.0 12.0 H",
        "BTOWN_11 Town 0 0 400.0 90.0 9.0 -10.0 -2.0 0.0 -20.0 9.0 -9.0",
        "BTOWN_21 Mill 0 0 220.0 90.0 9.0 0.0 0.0",
    ],
    "##ZXX": ["XPOINT11 Point 0 2 400.0 90.0 9.0 -10.0 -2.0"],
    "##L": ["BHILL_11 BTOWN_11 1 0 1.0 20.0 90.0 2000 North", "BHILL_11 XPOINT11 1 0 1.0 20.0 90.0 2000 Out"],
    "##T": ["BTOWN_11 BTOWN_21 1 0 400.0 220.0 500.0 0.5 40.0 -9.0 2.0 900 Bank"],
    "##R": ["BTOWN_11 BTOWN_21 1 1.0 9 2 225.0 0.5 60.0 9 3 -90.0 ASYM"],
}
OTHER_VALUES = {
    "ACDCTerminal.sequenceNumber": "9",
    "TransformerEnd.endNumber": "9",
    "SynchronousMachine.type": "@Kind.condenser",
    "RegulatingControl.targetValueUnitMultiplier": "@UnitMultiplier.M",
}
"""Where a value close by would mean the same."""


def outcome(content):
    FILE.write_bytes(content)
    try:
        model = Reader(Options(own=True)).read(FILE)
        return model.text(), model.remarks
    except BadInput as error:
        return str(error)


def other_than(text):
    if text in ("true", "false"):
        return "false" if text == "true" else "true"
    if re.fullmatch(r"-?\d+", text):
        return str(int(text) + 1)
    return str(float(text) * 0.9 + 0.125) if re.fullmatch(r"-?[\d.]+([eE]-?\d+)?", text) else f"{text}x"


def rich_case(version):
    case = valley(version, nodes=version == 3).point("X", 50, 5).line("Out", "Glen", "X", siemens=1e-4)
    case.place("Mill", 110).place("Yard", 20).place("Bay", beside="Peak").place("Mid").switch("Gate", "Peak", "Bay")
    case.transformer("Bank", "Glen", "Mill", "Yard").ratio_tap("Tap", "Bank-end2", 2).control(
        "Tap", "Bank-2", 111, band=2
    )
    case.transformer("Shifter", "Bay", "Mid").phase_tap("Angle", "Shifter-end1", 1).control(
        "Angle", "Shifter-1", 90, "activePower", 9
    )
    case.set("Angle", of("PhaseTapChangerLinear", xMin=40, xMax=50), "EQ")
    case.tap("Skew", "Bank-end1", 1, "PhaseTapChangerAsymmetrical", windingConnectionAngle=60)
    case.set("Skew", of("PhaseTapChangerNonLinear", voltageStepIncrement=1, xMin=40, xMax=50), "EQ")
    case.element(
        "SeriesCompensator", "Series", ["Mid", "Glen"], of("SeriesCompensator", r=0, x=-5, varistorPresent=True)
    )
    case.element("EquivalentBranch", "Rest", ["Peak", "Glen"], of("EquivalentBranch", r=9, x=90, r21=9, x21=90))
    case.element("EquivalentShunt", "Stray", ["Glen"], of("EquivalentShunt", g=1e-6, b=1e-5))
    case.shunt("Cap", "Mill", 10).control("Cap", "Cap-1", 110, band=4).dc_line("Peak", "Glen", 60, "CsConverter")
    case.compensator("SVC", "Yard", slope=0.01).control("SVC", "SVC-1", 20).unit("Gas", "Mill", 30)
    case.set("Gas-plant", of("GeneratingUnit", normalPF=0)).set("Lower", of("Equipment", inService=True))
    case.add("ReactiveCapabilityCurve", "Chart").set(
        "Gas", of("SynchronousMachine", InitialReactiveCapabilityCurve="#Chart", qPercent=50), "EQ"
    )
    for mw in (0, 50):
        case.add("CurveData", f"Chart{mw}", of("CurveData", Curve="#Chart", xvalue=mw, y1value=-20, y2value=20))
    for kind in ("EquivalentInjection", "ExternalNetworkInjection", "PowerElectronicsConnection"):
        limits = of(kind, minQ=-9, maxQ=9) | (of(kind, minP=0, maxP=9) if "Injection" in kind else {})
        case.element(kind, kind, ["Mill"], limits, of(kind, p=-5, q=1))
    case.set(kind := "EquivalentInjection", of(kind, regulationCapability=True), "EQ").set(
        kind, of(kind, regulationStatus=True, regulationTarget=110)
    )
    case.element("EnergySource", "Farm", ["Mill"], state=of("EnergySource", activePower=-8, reactivePower=0))
    shares = {f"{p}Constant{part}": 1 for p in "pq" for part in ("Power", "Current", "Impedance")}
    for load, stated in (("Town", shares), ("Pump", {"pVoltageExponent": 1, "qVoltageExponent": 1})):
        case.add(kind := "LoadResponseCharacteristic", f"{load}-kind", of(kind, exponentModel=load == "Pump", **stated))
        case.load(load, "Glen", 100, 10).set(load, of("EnergyConsumer", LoadResponse=f"#{load}-kind"), "EQ")
    case.set("Peak-level", of("VoltageLevel", lowVoltageLimit=380, highVoltageLimit=420), "EQ")
    case.set("Dam-control", of("RegulatingControl", targetValue=404e3, targetValueUnitMultiplier="@Multiplier.none"))
    case.add("GeographicalRegion", "NL").add(kind := "SubGeographicalRegion", "Coast", of(kind, Region="#NL"))
    case.set("Mid-site", of("Substation", Region="#Coast"), "EQ")
    case.point("Y", 9).transformer("Outlet", "Mill", "Y").set(
        "Outlet-end2", of("PowerTransformerEnd", ratedU=410), "EQ"
    )
    case.limit("Upper-1", 500).limit("Upper-1", 600, "tatl", seconds=900).limit("Bank", 90, quantity="ApparentPower")
    return case.limit("Lower-2", 400, quantity="ActivePower").limit("Town-1", 390, "lowVoltage", "Voltage")


def under_current_control(case):
    """Its DC line then follows the targets that it otherwise does not."""
    case.set("Sender", of("CsConverter", pPccControl="@Kind.dcCurrent", targetIdc=150, operatingMode="@Kind.inverter"))
    return case.set("Receiver", of("CsConverter", operatingMode="@Kind.rectifier"))


def cgmes_changes(case):
    """The sound file, and by attribute a function for each object that gives the file with it changed."""
    changes = defaultdict(list)

    def changed(part, name, attribute):
        value = case.parts[part][name][attribute]
        text = OTHER_VALUES.get(attribute) or other_than(str(value).lower() if isinstance(value, bool) else str(value))
        return packed(copy.deepcopy(case).set(name, {attribute: text}, part).files())

    for part, objects in case.parts.items():
        for name, values in objects.items():
            for attribute in (each for each, value in values.items() if value is not None):
                # A normal value counts only where the SSH has none, and a point of CGMES 2 is stated twice.
                is_spare = re.search(r"\.normal(?!PF)", attribute) or (
                    case.version == 2 and re.search(r"^ConnectivityNode\.|boundaryPoint", attribute)
                )
                if not is_harmless(attribute.removeprefix("eu:")) and not is_spare:
                    changes[attribute].append(lambda place=(part, name, attribute): changed(*place))
    return packed(case.files()), changes


def iidm_changes():
    grid = network.create_four_substations_node_breaker_network()
    grid.merge([network.create_micro_grid_be_network()])
    root, changes = ElementTree.fromstring(grid.save_to_string()), defaultdict(list)

    for tap in root.iterfind(".//{*}ratioTapChanger2"):
        tap.set("loadTapChangingCapabilities", "true")
    for holder in ("ratioTapChanger2", "shuntCompensator"):
        for control in root.iterfind(f".//{{*}}{holder}/{{*}}voltageRegulation"):
            control.attrib |= {"regulating": "true"} | ({"targetValue": "220"} if "Tap" in holder else {})

    def changed(element, key):
        element.set(key, other_than(before := element.get(key)))
        content = ElementTree.tostring(root)
        element.set(key, before)
        return content

    for element in root.iter():
        for key in element.attrib:
            attribute = f"{element.tag.partition('}')[2]}.{key}"
            if key != "id" and not re.fullmatch("|".join(HARMLESS_IN_IIDM.split()), attribute):
                changes[attribute].append(lambda place=(element, key): changed(*place))
    return ElementTree.tostring(root), changes


def ucte_changes():
    layouts = {block: dict(each.split("=") for each in fields.split()) for block, fields in UCTE_FIELDS.items()}

    def written(*place):
        lines = ["##C 2007.05.01", "##N"]
        for block, records in UCTE_RECORDS.items():
            lines.append(block)
            for record in records:
                cells = dict(zip(layouts[block], record.split(), strict=False))
                if place[:1] == (record,):
                    cells[place[1]] = {"status": "8", "type": "0", "kind": "SYMM"}.get(place[1]) or (
                        "Z" if cells[place[1]][0].isalpha() else other_than(cells[place[1]])
                    )
                lines.append(
                    " ".join(
                        "{:{width}.{width}}".format(text, width=layouts[block][name]) for name, text in cells.items()
                    )
                )
        return "\n".join([*lines, ""]).encode()

    changes = defaultdict(list)
    for block, records in UCTE_RECORDS.items():
        for record in records:
            for name in (name for name in list(layouts[block])[: len(record.split())] if name[0] != "~"):
                changes[f"{block}.{name}"].append(lambda place=(record, name): written(*place))
    return written(), changes


def pandapower_changes():
    net, changes = rich_net(), defaultdict(list)

    def changed(table, row, column):
        other, value = copy.deepcopy(net), net[table].at[row, column]
        if isinstance(value, bool | np.bool_):
            value = not value
        elif pd.isna(value):
            value = "x" if net[table][column].dtype == object else {"max_q_mvar": -1, "min_q_mvar": 9}.get(column, 1)
        else:
            value = {"hv": "lv", "Ratio": "Ideal"}.get(value) or type(value)(other_than(str(value)))
        other[table].at[row, column] = value
        return pandapower.to_json(other).encode()

    for table, rows in net.items():
        for column in rows.columns if isinstance(rows, pd.DataFrame) else ():
            if not re.fullmatch("|".join(HARMLESS_IN_PANDAPOWER.split()), attribute := f"{table}.{column}"):
                for row in rows.index:
                    changes[attribute].append(lambda place=(table, row, column): changed(*place))
    return pandapower.to_json(net).encode(), changes


def silent_in(content, changes, spared=()):
    sound, dice = outcome(content), random.Random(1)
    assert not isinstance(sound, str), sound
    assert len(changes) > (50 if FORM == "ucte" else 100), len(changes)
    return {
        attribute
        for attribute, each in changes.items()
        if attribute not in spared and all(outcome(change()) == sound for change in dice.sample(each, len(each)))
    }


OTHER_FORMS = {"iidm": iidm_changes, "ucte": ucte_changes, "pandapower": pandapower_changes}
content, changes = OTHER_FORMS[FORM]() if FORM in OTHER_FORMS else cgmes_changes(rich_case(int(FORM[-1])))
silent = silent_in(content, changes)
if FORM not in OTHER_FORMS:
    silent = silent_in(*cgmes_changes(under_current_control(rich_case(int(FORM[-1])))), changes.keys() - silent)
assert not silent, silent
