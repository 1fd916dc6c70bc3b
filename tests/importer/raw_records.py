"""Writes RAW in any revision from records that give their fields by name."""

import ast
import copy
import json
import runpy
from pathlib import Path

# By its path, since its package needs the importer's own Python.
FIELDS = runpy.run_path(str(Path(__file__).parents[2] / "python/tieline/importer/raw_fields.py"))
fields_of_lines, fields_read = FIELDS["fields_of_lines"], FIELDS["fields_read"]

SECTIONS = """
    -@34 bus load fixshunt droop@36 generator ratingset@36 acline sysswd@34 transformer - twotermdc vscdc impcor -
    msline - - - facts swshunt - indmach@33 -@36 interface@36 -@36
"""


def record(text):
    return dict(field.split("=") for field in text.split())


def network(**tables):
    return {kind: list(map(record, rows)) for kind, rows in tables.items()}


def changed(case, kind, text, row=-1):
    case = copy.deepcopy(case)
    case[kind][row] |= record(text)
    return case


def _lines(kind, row, revision):
    if kind == "impcor":
        points = row["points"].split(";")
        return ["1," + (",0,".join([*points, "0,0,0"]) if revision >= 34 else ",".join(points))]
    if kind == "subterm":
        return [",".join(row[name] for name in ("ibus", "inode", "type", "jbus", "kbus", "eqid") if name in row)]
    lines = fields_of_lines(kind, revision)[: 5 if "kbus" in row else 4]
    first = kind in ("subnode", "subswd")
    return [",".join(row.get(field.name, "") for field in line[first:]) + "," for line in lines]


def raw(case, revision=35):
    def section(*kinds):
        return [*(line for kind in kinds for row in case.get(kind, ()) for line in _lines(kind, row, revision)), "0"]

    lines = [f"0,100,{revision}", "", ""]
    for kind, _, since in (word.partition("@") for word in SECTIONS.split()):
        lines += section(kind) * (revision >= int(since or 0))
    if revision >= 34:
        lines += (section("sub", "subnode") + section("subswd") + section("subterm")) * ("sub" in case) + ["0"]
    return "\n".join([*lines, "Q", ""]).encode()


def rawx(case):
    tables = {"caseid": {"fields": ["ic", "sbase", "rev"], "data": [0, 100, 35]}}
    for kind, rows in case.items():
        fields = [field.name for line in fields_of_lines(kind, 35) for field in line]
        data = [[ast.literal_eval(({"isub": "1"} | row).get(name, "None")) for name in fields] for row in rows]
        tables[kind] = {"fields": fields, "data": data}
    return json.dumps({"network": tables}).encode()


PLAIN = network(
    bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230 ide=2", "ibus=3 baskv=230", "ibus=4 baskv=115", "ibus=5 baskv=20"],
    load=["ibus=3 loadid='1' pl=150 ql=20", "ibus=2 loadid='1' pl=50 ql=10"],
    fixshunt=["ibus=2 bl=5"],
    generator=["ibus=1 pg=100 pt=600 pb=0", "ibus=2 pg=100 qt=50 qb=-50 vs=1.04 pt=200 pb=0"],
    acline=["ibus=1 jbus=3 ckt='1' xpu=0.1", "ibus=1 jbus=2 ckt='1' xpu=0.1"],
    transformer=[
        "ibus=3 jbus=4 kbus=5 x1_2=0.1 x2_3=0.1 x3_1=0.1 windv1=1 windv2=1 windv3=1",
        "ibus=2 jbus=4 x1_2=0.1 windv1=1 windv2=1",
    ],
    swshunt=["ibus=2 vswhi=1.05 vswlo=0.97 n1=2 b1=-30 n2=3 b2=20"],
)
SPLIT = PLAIN | network(
    sub=["isub=1 name='VALE'"],
    subnode=[f"inode={node} ibus={bus}" for node, bus in ((1, 2), (2, 2), (3, 2), (4, 3), (5, 3))],
    subswd=[
        "inode=1 jnode=2 type=2",
        "inode=1 jnode=3 type=3",
        "inode=4 jnode=5 type=2",
        "inode=1 jnode=4 type=2 stat=0",
    ],
    subterm=[
        *(f"ibus=2 inode=2 type='{kind}' eqid='1'" for kind in "LFMS"),
        "ibus=2 inode=2 type='2' jbus=4 eqid='1'",
        "ibus=3 inode=5 type='L' eqid='1'",
        "ibus=3 inode=5 type='B' jbus=1 eqid='1'",
        "ibus=2 inode=3 type='B' jbus=1 eqid='1'",
        "ibus=3 inode=5 type='3' jbus=5 kbus=4 eqid='1'",
    ],
)
"""Buses 2 and 3 are the two busbars of a substation, whose coupler is open."""
LINK = network(vscdc=["name='LINK' rdc=0 ibus1=1 type1=1 dcset1=320 ibus2=4 type2=2 dcset2=50"])
