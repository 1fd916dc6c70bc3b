"""Every field of RAW's records: its place in each revision, its default, and its fate.

Tables and fields have their names in RAWX. A field is written `name=default@first-last`, and a semicolon starts a
record's next line. A field without a default must be stated, a default in quotes makes it text, and `nan` leaves it to
`raw_corrections`. The revisions may be left out, or only the last. `{1..3: a# b#}` repeats fields.

A field is carried into the model, unless it has a mark:

- `~` is harmless: no power flow depends on it. It is not even read.
- `!` has no place in the model, so a record in which it is neither 0 nor the default is listed.

A line-commutated DC line is only estimated from its fields, and so is named as a whole.
"""

from __future__ import annotations

import functools
import re
from dataclasses import dataclass

_OWNERS = "~o1=1 ~f1=1 {2..4: ~o#=0 ~f#=1}"
_WINDING = """
    windv$=nan nomv$=0 ang$=0 {1..3: wdg$rate#=0} {4..12: wdg$rate#=0@34} cod$=0 cont$=0 node$=0@35 rma$=nan rmi$=nan
    vma$=1.1 vmi$=0.9 ntp$=33 tab$=0 !cr$=0 !cx$=0 cnxa$=0 node$=0@34-34
"""
_BRIDGE = """
    ip$ nb$ anmx$ anmn$ rc$ xc$ ebas$ tr$=1 tap$=1 tmx$=1.5 tmn$=0.51 stp$=0.00625 ~ic$=0 ~nd$=0@35 ~if$=0 ~it$=0
    ~id$='1' !xcap$=0
"""
_CONVERTER = """
    ibus$ type$ mode$=1 dcset$ acset$=1 aloss$=0 bloss$=0 minloss$=0 smax$=0 imax$=0 pwf$=1 maxq$=9999 minq$=-9999
    vsreg$=0 ~nreg$=0@35 !rmpct$=100
"""


def _lines(fields: str, suffixes: str) -> str:
    return ";".join(fields.replace("$", suffix) for suffix in suffixes)


LAYOUTS = {
    "bus": """
        ibus name='' baskv=0 ide=1 area=1 zone=1 owner=1 vm=1 va=0 nvhi=1.1 nvlo=0.9 evhi=1.1 evlo=0.9
    """,
    "load": """
        ibus loadid='1' stat=1 ~area=1 ~zone=1 pl=0 ql=0 ip=0 iq=0 yp=0 yq=0 ~owner=1 ~scale=1 ~intrpt=0
        dgenp=0@34 dgenq=0@34 dgenm=0@34 ~loadtype=''@35
    """,
    "fixshunt": "ibus shntid='1' stat=1 gl=0 bl=0",
    "droop": "name='' stat=1 ibus=0",
    "generator": f"""
        ibus machid='1' pg=0 qg=0 qt=9999 qb=-9999 vs=1 ireg=0 nreg=0@35 mbase=nan ~zr=0 ~zx=1 rt=0 xt=0 gtap=1 stat=1
        rmpct=100 pt=9999 pb=-9999 !baslod=0@35 {_OWNERS} wmod=0 wpf=1 nreg=0@34-34 droopname=''@36
    """,
    "ratingset": "name='' ~description='' {1..12: rate#=0}",
    "acline": f"""
        ibus jbus ckt='1' rpu=0 xpu bpu=0 name=''@34 {{1..3: rate#=0}} {{4..12: rate#=0@34}} gi=0 bi=0 gj=0 bj=0 stat=1
        bp=0@36 ~met=1 ~len=0 {_OWNERS}
    """,
    "sysswd": """
        ibus jbus ckt='1' xpu=0.0001 {1..12: rate#=0@34-35} rsetnam=''@36 stat=1 ~nstat=1 ~met=1 ~stype=1 name=''
    """,
    "transformer": f"""
        ibus jbus kbus=0 ckt='1' cw=1 cz=1 cm=1 mag1=0 mag2=0 ~nmet=2 name='' stat=1 {_OWNERS} ~vecgrp='' zcod=0;
        r1_2=0 x1_2 sbase1_2=nan r2_3=0 x2_3=nan sbase2_3=nan r3_1=0 x3_1=nan sbase3_1=nan ~vmstar=1 ~anstar=0;
        {_lines(_WINDING, "123")}
    """,
    "twotermdc": f"""
        name='' mdc=0 rdc setvl vschd vcmod=0 rcomp=0 delti=0 ~met='I' ~dcvmin=0 ~cccitmx=20 ~cccacc=1;
        {_lines(_BRIDGE, "ri")}
    """,
    "vscdc": f"name='' mdc=1 rdc {_OWNERS}; {_lines(_CONVERTER, '12')}",
    "impcor": "itable tap refact imfact=0",
    "ntermdcconv": "name='' ib",
    "msline": "ibus jbus mslid='&1' ~met=1 {1..9: dum#=0}",
    "facts": """
        name='' ibus jbus=0 mode=1 ~pdes=0 ~qdes=0 vset=1 shmx=9999 ~trmx=9999 ~vtmn=0.9 ~vtmx=1.1 ~vsmx=1 ~imx=0
        ~linx=0.05 rmpct=100 ~owner=1 ~set1=0 ~set2=0 ~vsref=0 fcreg=0 nreg=0@35 ~mname='' nreg=0@34-34
    """,
    "swshunt": """
        ibus shntid='1'@35 modsw=1 adjm=0 stat=1 vswhi=1 vswlo=1 swreg=0 nreg=0@35 ~rmpct=100 ~rmidnt='' binit=0
        ~name=''@36 {1..8: s#=1@35 n#=0 b#=0} nreg=0@34-34
    """,
    "gne": "name='' bus1=0 bus2=0",
    "indmach": "ibus imid='1' stat=1",
    "interface": "name=''",
    "sub": "isub name=''",
    "subnode": "isub inode name='' ibus stat=1 vm=nan va=nan",
    "subswd": """
        isub inode jnode swdid='1' name='' type=1 stat=1 ~nstat=1 xpu=0.0001 {1..3: rate#=0@34-35} rsetnam=''@36
    """,
    "subterm": "isub ibus inode type='' jbus=0 kbus=0 eqid='1'",
}
"""Of equipment that is refused or listed as a whole, only the fields that tell its name, place and status."""

KIND_OF_SECTION = {
    "bus": "bus",
    "load": "load",
    "fixed shunt": "fixshunt",
    "voltage droop control": "droop",
    "generator": "generator",
    "switching device rating": "ratingset",
    "branch": "acline",
    "switching device": "sysswd",
    "transformer": "transformer",
    "two-terminal DC": "twotermdc",
    "VSC DC": "vscdc",
    "multi-section line": "msline",
    "FACTS": "facts",
    "switched shunt": "swshunt",
    "induction machine": "indmach",
    "interface": "interface",
}
HARMLESS_TABLES = """
    caseid general gauss newton adjust tysl solver rating area zone owner iatrans loadtype
    ntermdc ntermdcbus ntermdclink
"""
"""Settings, names and schedules of interchange. A multi-terminal line is refused by its converters."""

_FIELD = re.compile(r"([~!]?)(\w+)(?:=([^@]+))?(?:@(\d+)(?:-(\d+))?)?")


@dataclass(frozen=True)
class Field:
    mark: str
    name: str
    default: float | str | None
    revisions: range

    @classmethod
    def of(cls, word: str) -> Field:
        found = _FIELD.fullmatch(word)
        assert found, word
        mark, name, text, first, last = found.groups()
        default = None if text is None else text.strip("'") if text.startswith("'") else float(text)
        return cls(mark, name, default, range(int(first or 0), int(last or 99) + 1))


def _repeated(found: re.Match[str]) -> str:
    return " ".join(found[3].replace("#", str(index)) for index in range(int(found[1]), int(found[2]) + 1))


@functools.cache
def fields_of_lines(kind: str, revision: int | None = None) -> list[list[Field]]:
    """Of one revision, or of all."""
    lines = re.sub(r"\{(\d+)\.\.(\d+):([^}]*)\}", _repeated, LAYOUTS[kind]).split(";")
    return [
        [field for field in map(Field.of, line.split()) if revision is None or revision in field.revisions]
        for line in lines
    ]


def fields_read(kind: str) -> list[Field]:
    return list({field.name: field for line in fields_of_lines(kind) for field in line if field.mark != "~"}.values())
