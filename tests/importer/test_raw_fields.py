"""Each field of RAW meets the fate that the table of fields gives it."""

import copy
import random
import re

import pytest
from raw_records import LINK, PLAIN, SPLIT, changed, fields_of_lines, fields_read, network, raw, rawx

TAP = "windv$=1.02 nomv$=110 cod$=1 cont$=3 rma$=1.1 rmi$=0.9"
RICH = SPLIT | network(
    load=["ibus=2 pl=50 ql=10 dgenp=5 dgenq=1 dgenm=1"],
    generator=["ibus=1 pg=100 ireg=3", "ibus=2 pg=100 qt=50 qb=-50 ireg=3 mbase=200 xt=0.1"],
    ratingset=["name='SET' rate1=70"],
    sysswd=["ibus=1 jbus=3 ckt='@1' rsetnam='SET'"],
    transformer=[
        "ibus=3 jbus=4 kbus=5 cw=3 cz=2 mag2=0.01 x1_2=0.1 x2_3=0.1 x3_1=0.1 sbase1_2=50 sbase2_3=50 sbase3_1=50 "
        + " ".join(TAP.replace("$", side) for side in "123")
    ],
    facts=["name='SVC' ibus=4 shmx=50 fcreg=3"],
)
NEEDS = {"wpf": "wmod=2 wpf=0.9", "adjm": "b1=-35", **{f"cnxa{side}": f"cod{side}=5" for side in "123"}}
"""What else must be so for a field to count."""
NEEDS |= {f"{part}{n}": " ".join(f"n{k}=1 b{k}=10" for k in range(1, 9)) for part in "snb" for n in range(1, 9)}
NEEDS |= {"ibus1": "ibus1=2", "nreg": "swreg=3", "cz": "r1_2=0.01", "pwf1": "smax1=90", "pwf2": "smax2=90"}
VALUES = {"stat": 0, "dgenm": 0, "wmod": 2, "mode": 0, "mdc": 0, "ide": 4, "cw": 1, "type": 3, "vm": 1.01, "va": 2}
VALUES |= {f"s{n}": 0 for n in range(1, 9)} | dict.fromkeys(("nreg", "node1", "node2", "node3"), 5)
VALUES |= dict.fromkeys(("swreg", "vsreg1", "vsreg2"), 3)
ELSEWHERE = {"bus": {"zone", "owner"}, "subswd": {"xpu"}, "vscdc": {"dcset1"}, "transformer": {"zcod"}}
"""They count in subsystems, between two areas, for losses, which are named as estimates, and with a table."""


def other_value(field, row):
    if isinstance(field.default, str):
        return "'SET'" if field.name == "rsetnam" and field.name not in row else "'X'"
    return VALUES.get(field.name, float(row.get(field.name, field.default)) + 1)


@pytest.mark.parametrize(
    ("kind", "form"),
    [(kind, form) for kind in (*RICH, *LINK) for form in ("raw", "rawx") if (kind, form) != ("ratingset", "rawx")],
)
def test_each_field_changes_the_model_or_is_named_unless_it_is_harmless(read, kind, form):
    dice, unnoticed, known = random.Random(kind), [], {}
    rich = RICH | {kind: LINK[kind]} if kind in LINK else RICH
    rich = changed(changed(rich, "subswd", "stat=1"), "subnode", "vm=1.02 va=1")

    def outcome(case, revision, rating):
        if (key := (raw(case, revision) if form == "raw" else rawx(case), rating)) not in known:
            known[key] = read(key[0], hold_controls=True, outage_rating=rating)
        return known[key]

    for field in (field for field in fields_read(kind) if field.name not in {"isub", *ELSEWHERE.get(kind, ())}):
        revisions = [
            revision
            for revision in range(36 if kind == "ratingset" else 32, 37)
            if any(each.name == field.name for line in fields_of_lines(kind, revision) for each in line)
            and (revision >= 34 or not re.search("^s[uy]|nreg|node", f"{kind} {field.name}"))
        ]
        if form == "rawx" and 35 not in revisions:
            continue
        rating = re.search(r"rate(\d+)", field.name)
        how = dice.choice(revisions), int(rating[1]) if rating else 1
        case = changed(rich, kind, NEEDS.get(field.name, ""))
        before = outcome(case, *how)
        assert before.text, before.said
        if outcome(changed(case, kind, f"{field.name}={other_value(field, case[kind][-1])}"), *how) == before:
            unnoticed.append(field.name)
    assert not unnoticed


@pytest.mark.parametrize("revision", range(32, 37))
def test_a_field_that_is_left_out_has_its_default(read, revision):
    written_out = copy.deepcopy(PLAIN)
    for kind, rows in written_out.items():
        for field in (field for line in fields_of_lines(kind, revision) for field in line):
            if field.name != "kbus" and str(field.default) not in ("None", "nan"):
                for row in rows:
                    row.setdefault(field.name, repr(field.default))
    short = read(raw(PLAIN, revision))
    assert short.text
    assert short == read(raw(written_out, revision)) == read(raw(PLAIN))


def test_rawx_has_the_same_defaults(read):
    bare = PLAIN | network(generator=["ibus=1 pg=100", "ibus=2 pg=100"])
    assert read(rawx(bare)).text == read(raw(bare)).text is not None


def test_a_line_commutated_dc_line_is_named_as_a_whole(read):
    bridges = " ".join(
        f"ip{end}={bus} nb{end}=1 anmx{end}=20 anmn{end}=5 rc{end}=0 xc{end}=9 ebas{end}=230"
        for end, bus in ("r1", "i3")
    )
    case = raw(PLAIN | network(twotermdc=[f"name='POLE' mdc=1 rdc=5 setvl=50 vschd=400 {bridges}"]))
    assert read(case).refuses("POLE", "--hold-controls") and read(case, hold_controls=True).lists("POLE", "estimated")
