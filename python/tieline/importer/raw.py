"""The text of a PSS/E RAW file, as sections of records."""

from __future__ import annotations

import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

from tieline.importer.refusal import BadInput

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
QUOTED = r"""'.*?'(?![^\s,/])|"[^"]*\""""
"""An apostrophe within a name, as in 'O'HARE', does not end it."""
FIELD = re.compile(rf"\s*({QUOTED}|[^\s,/]+|(?=,))\s*,?")
FIELD_OR_COMMENT = re.compile(f"{FIELD.pattern}|(/.*)")
FORTRAN_EXPONENT = r"[dD](?<=[\d.].)(?=[-+]\d)"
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


def _unstated_revision(rest: str) -> int:
    """Up to revision 30, which states none, a bus has 11 fields, and its owner is the last."""
    bus = fields_of(rest.partition("\n")[0])
    return 30 if len(bus) == 11 and bus[-1].isdigit() else 33


@dataclass
class Raw:
    heading: Record
    revision: int
    sections: dict[str, list[str]]
    substations: list[list[str]]

    @classmethod
    def of(cls, text: str) -> Raw:
        first, _, _, rest = [*re.sub(r"^@!.*\n", "", text, flags=re.M).split("\n", 3), "", "", ""][:4]
        heading = fields_of(first)
        revision = int(number_in(heading, 2, _unstated_revision(rest)))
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
        return cls(heading, revision, sections, parts[len(names) : -1])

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

    def text(self) -> str:
        parts = [self.sections[name] for name, since in SECTIONS.items() if since <= self.revision] + self.substations
        heading = f"0,{number_in(self.heading, 1, 100)},{self.revision},0,0,{number_in(self.heading, 5, 60)}"
        return "\n".join([heading, "", "", *(line for part in parts for line in [*part, "0"]), "Q", ""])
