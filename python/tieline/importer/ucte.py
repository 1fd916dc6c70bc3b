"""UCTE-DEF records that PowSyBl would drop or fill in without a word. The format has fixed columns."""

from __future__ import annotations

from collections import Counter, defaultdict
from dataclasses import dataclass
from math import inf

import pandas as pd

from tieline.importer.archives import text_of
from tieline.importer.gauges import rate_switches
from tieline.importer.model import Model
from tieline.importer.refusal import BadInput, listed, refuse

NODE, FAR_NODE, ELEMENT, STATUS = slice(0, 8), slice(9, 17), slice(0, 19), slice(20, 21)
OPENED = {"0": "8", "1": "9", "2": "7"}
"""The statuses of a line, an equivalent and a coupler."""
NODE_TYPE, SETPOINT, LOAD, OUTPUT, MOST_OUTPUT = (
    slice(24, 25),
    slice(26, 32),
    slice(33, 40),
    slice(49, 56),
    slice(73, 80),
)
LEAST_OUTPUT, LEAST_MVAR, MOST_MVAR = slice(65, 72), slice(81, 88), slice(89, 96)
LINE_LIMIT, TARGET_MW = slice(45, 51), slice(58, 63)
LABELS = {"##Z": slice(9, 21), "##L": slice(52, 64), "##T": slice(77, 89)}
GAPS = {
    "##Z": (8, 21, 23, 25, 32, 40, 48, 56),
    "##L": (8, 17, 19, 21, 28, 35, 44, 51),
    "##T": (8, 17, 19, 21, 27, 33, 39, 46, 53, 62, 69, 76),
}
"""By block, the columns between its fields."""
WHOLE_LENGTHS = {"##L": 51, "##T": 76, "##R": 68, "##E": 0, "##C": 0}
"""By block, where the last field ends that bears on the flows."""


@dataclass
class Ucte:
    lines: list[str]
    blocks: dict[str, list[str]]
    outline: list[str]
    """The headings and the records' identifiers, in their order."""

    @classmethod
    def of(cls, content: bytes, earlier_outline: list[str]) -> Ucte:
        """The format has no last line, so only the file before shows a clean cut."""
        lines = list(map(_in_columns, text_of(content).split("\n")))
        ucte, block = cls(lines, defaultdict(list), []), ""
        for line in filter(str.strip, lines):
            if line.startswith("##"):
                ucte.outline.append(heading := line.split()[0])
                block = heading[:3] if heading[:3] in ("##Z", "##C") else heading
            elif block != "##C":
                ucte.blocks[block].append(line)
                ucte.outline.append(line[NODE if block == "##Z" else ELEMENT])
        if lines[-1].strip() and not lines[-1].startswith("##") and len(lines[-1]) < WHOLE_LENGTHS.get(block, inf):
            raise BadInput("its last record is short and has no line end, so it may be cut off")
        if "##L" not in ucte.outline and "##T" not in ucte.outline:
            raise BadInput("it is cut off: it has neither lines nor transformers")
        if len(ucte.outline) < len(earlier_outline) and ucte.outline == earlier_outline[: len(ucte.outline)]:
            raise BadInput(
                "it is only the beginning of the file before, so it may be cut off. If its last records were retired, "
                "start the importer with it"
            )
        ucte._check()
        return ucte

    def _check(self) -> None:
        nodes, branches = self.blocks["##Z"], self.blocks["##L"] + self.blocks["##T"]
        shifted = (
            line[NODE if block == "##Z" else ELEMENT]
            for block in GAPS
            for line in self.blocks[block]
            if not _fits(line, block)
        )
        refuse("records whose fields are not in their columns", shifted)
        for codes in (
            [line[NODE] for line in nodes],
            *([line[ELEMENT] for line in each] for each in (branches, self.blocks["##R"])),
        ):
            refuse("codes that are used twice", (code for code, count in Counter(codes).items() if count > 1))
        known = {line[NODE] for line in nodes}
        refuse(
            "branches at a node that the file lacks",
            (line[ELEMENT] for line in branches if {line[NODE], line[FAR_NODE]} - known),
        )
        closed = (line[ELEMENT] for line in self._lines_between_x_nodes() if line[STATUS] in OPENED)
        refuse("lines in operation between two X-nodes, which no center owns", closed)
        transformers = {line[ELEMENT] for line in self.blocks["##T"]}
        refuse(
            "taps of a transformer that the file lacks",
            (line[ELEMENT] for line in self.blocks["##R"] if line[ELEMENT] not in transformers),
        )
        own = [line for line in nodes if not line.startswith("X")]
        refuse("nodes without an active load", (line[NODE] for line in own if not line[LOAD].strip()))
        regulating = (line for line in own if line[NODE_TYPE] in ("2", "3"))
        refuse("regulating nodes without a voltage", (line[NODE] for line in regulating if not _number(line[SETPOINT])))

    def _lines_between_x_nodes(self) -> list[str]:
        return [line for line in self.blocks["##L"] if line[NODE].startswith("X") and line[FAR_NODE].startswith("X")]

    def complete(self, model: Model) -> None:
        """Sets what PowSyBl has changed or passed over."""
        tabled = model["branch"][model["branch"].name.isin([line[ELEMENT].strip() for line in self.blocks["##TT"]])]
        what = "transformers with a table by tap (##TT), which PowSyBl does not read"
        abroad = set(tabled.name[~model.is_own(tabled.from_bus, tabled.to_bus)])
        refuse(what, (line[ELEMENT] for line in self.blocks["##TT"] if line[ELEMENT].strip() not in abroad))
        idle = (line[ELEMENT] for line in self._lines_between_x_nodes())
        model.remarks += listed("lines out of operation between two X-nodes, left out", idle)
        self._set_labels(model)
        self._set_limits_of_units(model)
        self._set_phase_controls(model)
        self._mark_fleeting_units(model)
        rate_switches(model, model["switch"].index, self._numbers("##L", LINE_LIMIT, model["switch"].name))
        unlimited = (
            line[NODE] for line in self.blocks["##Z"] if _number(line[OUTPUT]) < 0 and not line[MOST_OUTPUT].strip()
        )
        model.remarks += listed("units without a PMAX, which share the slack as if it were 9999 MW", unlimited)

    def _texts(self, block: str, field: slice, codes: pd.Series) -> pd.Series:
        """That field of the records with those codes, or NaN."""
        code = NODE if block == "##Z" else ELEMENT
        stated = {line[code].strip(): text for line in self.blocks[block] if (text := line[field].strip())}
        return codes.map(str.strip).map(stated)

    def _numbers(self, block: str, field: slice, codes: pd.Series) -> pd.Series:
        return self._texts(block, field, codes).astype(float)

    def _set_labels(self, model: Model) -> None:
        for table, block in (("bus", "##Z"), ("switch", "##L"), ("branch", "##L"), ("branch", "##T")):
            labels = self._texts(block, LABELS[block], model[table].name)
            model[table]["label"] = model[table].label.where(labels.isna(), labels)

    def _set_limits_of_units(self, model: Model) -> None:
        """PowSyBl drops limits that are equal, and moves a limit out to the output. Generation is negative."""
        units = model["gen"]
        nodes = units.name.map(lambda name: name.removesuffix("_generator"))

        def stated(*fields: slice) -> tuple[pd.Series, pd.Series]:
            both = 0.0 - pd.concat([self._numbers("##Z", field, nodes) for field in fields], axis=1)
            return both.min(axis=1).where(both.iloc[:, 0].notna()), both.max(axis=1).where(both.iloc[:, 1].notna())

        low, high = stated(LEAST_MVAR, MOST_MVAR)
        holds = units.regulates.astype(bool)
        units["qmin_mvar"] = low.where(holds).fillna(units.qmin_mvar)
        units["qmax_mvar"] = high.where(holds).fillna(units.qmax_mvar)
        beyond = ~holds & ((units.qg_mvar < low) | (units.qg_mvar > high))
        model.remarks += listed("units that keep a reactive output beyond their limits", units.name[beyond])
        low, high = stated(LEAST_OUTPUT, MOST_OUTPUT)
        beyond = (units.pg_mw < low) | (units.pg_mw > high)
        model.remarks += listed("units whose active limits were moved out to their output", units.name[beyond])
        is_fixed = (low == high) & ~model["bus"].reference.to_numpy()[units.bus]
        units["pmin_mw"] = units.pmin_mw.mask(is_fixed, low.clip(upper=units.pg_mw))
        units["pmax_mw"] = units.pmax_mw.mask(is_fixed, high.clip(lower=units.pg_mw))

    def _mark_fleeting_units(self, model: Model) -> None:
        """A node has a unit without an output only if it has a range, or is of a type that regulates."""
        buses, units = model["bus"], model["gen"]
        low_mw, high_mw, low_mvar, high_mvar = (
            self._numbers("##Z", field, buses.name) for field in (LEAST_OUTPUT, MOST_OUTPUT, LEAST_MVAR, MOST_MVAR)
        )
        has_range = ((high_mw - low_mw).abs() > 0) | ((high_mvar - low_mvar).abs() > 0)
        is_idle = (units.pg_mw == 0) & (units.qg_mvar == 0) & ~units.regulates.astype(bool)
        buses["by_output"] = ~has_range & ~buses.index.isin(units.bus[is_idle])

    def _set_phase_controls(self, model: Model) -> None:
        """The target counts as generation does, at the regulated winding, which is the branch's from end."""
        if not model.count("tap"):
            return
        taps = model["tap"]
        target = 0.0 - self._numbers("##R", TARGET_MW, taps.name.str.removesuffix(" phase"))
        taps.loc[target.notna(), ["regulates", "controls", "end"]] = True, "power", "from"
        taps["low"], taps["high"] = target.fillna(taps.low), target.fillna(taps.high)

    def lines_at_crowded_x_nodes(self) -> list[str]:
        """PowSyBl refuses more than two closed ones at an X-node, so it is given them open."""
        closed = defaultdict(list)
        for line in (line for line in self.blocks["##L"] if line[STATUS] in OPENED):
            for node in (node for node in (line[NODE], line[FAR_NODE]) if node.startswith("X")):
                closed[node].append(line[ELEMENT])
        return [code for codes in closed.values() if len(codes) > 2 for code in codes]

    def content(self) -> bytes:
        crowded = set(self.lines_at_crowded_x_nodes())
        opened = {
            line: line[: STATUS.start] + OPENED[line[STATUS]] + line[STATUS.stop :]
            for line in self.blocks["##L"]
            if line[ELEMENT] in crowded
        }
        ownerless = set(self._lines_between_x_nodes())
        text = "\n".join(opened.get(line, line) for line in self.lines if line not in ownerless)
        return text.encode("latin-1", "replace")


def _fits(line: str, block: str) -> bool:
    return not any(line[gap : gap + 1].strip() for gap in GAPS[block])


def _in_columns(line: str) -> str:
    """Some writers of UTF-8 pad a node's name to 12 bytes, and others to 12 letters."""
    label = LABELS["##Z"]
    name = line[label.start :].encode()[: label.stop - label.start].decode(errors="ignore")
    padded = line[: label.start] + name.ljust(label.stop - label.start) + line[label.start + len(name) :]
    return padded if not _fits(line, "##Z") and _fits(padded, "##Z") else line


def _number(field: str) -> float:
    return float(field.strip() or 0)
