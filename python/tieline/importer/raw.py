"""PSS/E RAW. PowSyBl reads revisions 32, 33 and 35; this module brings a file into one of those.

Revision 34 is rewritten by PowerIO. Revision 36 loses what it has more than 35.
"""

from __future__ import annotations

import io
import json
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property

import powerio

from tieline.importer.refusal import BadInput, listed, refuse

SECTIONS = {
    "system": 34,
    "bus": 32,
    "load": 32,
    "fixed shunt": 32,
    "voltage droop control": 36,
    "generator": 32,
    "switching device rating": 36,
    "branch": 32,
    "switching device": 34,
    "transformer": 32,
    "area": 32,
    "two-terminal DC": 32,
    "VSC DC": 32,
    "impedance correction": 32,
    "multi-terminal DC": 32,
    "multi-section line": 32,
    "zone": 32,
    "transfer": 32,
    "owner": 32,
    "FACTS": 32,
    "switched shunt": 32,
    "GNE": 32,
    "induction machine": 33,
    "load type": 36,
    "interface": 36,
    "interface element": 36,
}
"""In their order, each with the revision that brought it. Substations follow."""

TERMINATOR = re.compile(r"^[ \t]*0[ \t,]*(?:/.*)?$", re.M)
FIELD = re.compile(r"""\s*('[^']*'|"[^"]*"|[^\s,/]+|(?=,))\s*,?""")
FIELD_OR_COMMENT = re.compile(f"{FIELD.pattern}|(/.*)")
FORTRAN_EXPONENT = r"[dD](?<=[\d.].)(?=[-+]\d)"
UNIT_LIMITS = {4: "9999", 5: "-9999", 16: "9999", 17: "-9999"}
"""By field of revision 34, the defaults of QT, QB, PT and PB. PowerIO would take 0."""
Record = list[str]


def fields_of(line: str) -> Record:
    if "/" not in line:
        return FIELD.findall(line)
    return [value for value, comment in FIELD_OR_COMMENT.findall(line) if not comment]


def number_in(record: Record, index: int, default: float = 0) -> float:
    try:
        return float(record[index]) if index < len(record) and record[index] else default
    except ValueError:
        raise BadInput(f"{record[index]} is no number, in the record {', '.join(record)}") from None


def title_of(record: Record, count: int) -> str:
    return "-".join(value.strip("'\" ") for value in record[:count])


def from_rawx(text: str) -> str:
    units = json.loads(text).get("network", {}).get("generator", {})
    for unit in units.get("data", []):
        stated = dict(zip(map(str.lower, units["fields"]), unit, strict=False))
        if any(stated.get(limit) is None for limit in ("qt", "qb", "pt", "pb")):
            raise BadInput(f"a unit at bus {stated.get('ibus')} lacks QT, QB, PT or PB")
    return str(powerio.emit(powerio.parse(io.StringIO(text), format="psse-rawx"), "psse35").text)


@dataclass
class Raw:
    heading: Record
    revision: int
    sections: dict[str, list[str]]
    substations: list[list[str]]
    remarks: list[str]

    @classmethod
    def of(cls, text: str) -> Raw:
        """Checked, and in a revision that PowSyBl reads."""
        raw = cls._split(text)
        raw._refuse_what_is_not_modelled()
        if raw.revision == 34:
            raw = raw._through_powerio()
        if raw.revision == 36:
            raw._reduce_to_35()
        return raw

    @classmethod
    def _split(cls, text: str) -> Raw:
        first, _, _, rest = [*re.sub(r"^@!.*\n", "", text, flags=re.M).split("\n", 3), "", "", ""][:4]
        heading = fields_of(first)
        revision = int(number_in(heading, 2, 33))
        if not 32 <= revision <= 36:
            raise BadInput(f"it is of RAW revision {revision}; save it as one of 32 to 36")
        if number_in(heading, 0) != 0:
            raise BadInput("it only changes another case (IC is 1); save the whole case")
        if re.search(FORTRAN_EXPONENT, rest):
            rest = re.sub(f"('[^'\\n]*')|{FORTRAN_EXPONENT}", lambda found: found[1] or "E", rest)
        data, *closed = re.split(r"^[ \t]*[Qq][ \t]*(?:/.*)?$", rest, maxsplit=1, flags=re.M)
        parts = [
            [line for line in part.split("\n") if line.lstrip()[:1] not in ("", "/")] for part in TERMINATOR.split(data)
        ]
        if revision >= 34 and parts[0] and parts[0][0].lstrip()[0].isdigit():
            parts.insert(0, [])
        names = [name for name, since in SECTIONS.items() if since <= revision]
        if not closed and (revision >= 34 or parts[-1] or len(parts) <= names.index("switched shunt") + 1):
            raise BadInput("it is cut off: it lacks the last line, Q")
        sections: dict[str, list[str]] = {name: [] for name in SECTIONS}
        sections |= dict(zip(names, parts, strict=False)) | {"system": []}
        return cls(heading, revision, sections, parts[len(names) : -1], [])

    def _through_powerio(self) -> Raw:
        def with_limits(unit: Record) -> Record:
            unit = unit + [""] * (max(UNIT_LIMITS) + 1 - len(unit))
            return [value or UNIT_LIMITS.get(index, "") for index, value in enumerate(unit)]

        self.edit("generator", with_limits)
        written = powerio.emit(powerio.parse(io.StringIO(self.text()), format="psse"), "psse35")
        raw = self._split(written.text or "")
        raw.remarks = self.remarks + [finding.message for finding in written.diagnostics]
        return raw

    def records(self, section: str) -> list[Record]:
        return [fields_of(line) for line in self.sections[section]]

    @cached_property
    def buses(self) -> list[Record]:
        return self.records("bus")

    def transformers(self) -> Iterator[tuple[int, list[Record]]]:
        """Each one's first line, and its records: buses, impedances, and one for each winding."""
        records, start = self.records("transformer"), 0
        while start < len(records):
            count = 5 if number_in(records[start], 2) else 4
            if len(records[start]) < 4 or start + count > len(records):
                raise BadInput(f"transformer {title_of(records[start], 4)} lacks its circuit identifier, or a line")
            yield start, records[start : start + count]
            start += count

    def edit(self, section: str, change: Callable[[Record], Record]) -> None:
        self.sections[section] = [",".join(change(record)) for record in self.records(section)]

    def _refuse_what_is_not_modelled(self) -> None:
        machines = [title_of(record, 2) for record in self.records("induction machine") if number_in(record, 2, 1)]
        series = [each for each in self.records("FACTS") if number_in(each, 2) and number_in(each, 3, 1)]
        refuse("induction machines, which Tieline does not model", machines)
        refuse("FACTS devices in series, which Tieline does not model", (title_of(each, 1) for each in series))
        for section in ("multi-terminal DC", "GNE", "voltage droop control"):
            names = [title_of(record, 1) for record in self.records(section) if record[0].startswith(("'", '"'))]
            refuse(f"{section} data, which Tieline does not model", names)
        for section in ("multi-section line", "interface"):
            count = 3 if section == "multi-section line" else 1
            self.remarks += listed(f"{section}s, left out", (title_of(each, count) for each in self.records(section)))

    def _reduce_to_35(self) -> None:
        def has_bypass(branch: Record) -> bool:  # Which stands after STAT, before MET, LEN and the owners' pairs.
            return len(branch) % 2 == 1

        bypassed = [each for each in self.records("branch") if has_bypass(each) and number_in(each, 24)]
        refuse("bypassed branches, which Tieline does not model", (title_of(each, 3) for each in bypassed))
        self.edit("load", lambda load: load[:18])
        self.edit("fixed shunt", lambda shunt: shunt[:5])
        self.edit("generator", lambda unit: unit[:30])
        self.edit("branch", lambda branch: branch[:24] + branch[24 + has_bypass(branch) :])
        self.edit("switching device", lambda device: [*device[:4], *["0"] * 12, *device[5:]])
        self.edit("switched shunt", lambda shunt: shunt[:12] + shunt[13:])
        for switches in self.substations[1::3]:
            switches[:] = [",".join([*fields_of(line)[:8], "0", "0", "0"]) for line in switches]
        self.revision = 35

    def text(self) -> str:
        parts = [self.sections[name] for name, since in SECTIONS.items() if since <= self.revision] + self.substations
        if any("," not in line for line in self.sections["branch"][:1] + self.sections["bus"][:1]):
            parts = [[",".join(fields_of(line)) for line in part] for part in parts]
        heading = f"0,{number_in(self.heading, 1, 100)},{self.revision},0,0,{number_in(self.heading, 5, 60)}"
        return "\n".join([heading, "", "", *(line for part in parts for line in [*part, "0"]), "Q", ""])
