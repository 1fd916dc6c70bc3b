"""What CGMES files state: objects by their identifiers, and values by attribute and object."""

from __future__ import annotations

import re
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache, cached_property
from typing import Any
from urllib.parse import unquote_plus
from xml.etree.ElementTree import Element

import numpy as np

from tieline.importer.refusal import refuse

RDF = "{http://www.w3.org/1999/02/22-rdf-syntax-ns#}"
ID, ABOUT, RESOURCE = f"{RDF}ID", f"{RDF}about", f"{RDF}resource"
STANDARD_SPACES = "iec.ch/TC57", "entsoe.eu", "ucaiug.io", "cim4.eu"
HEADERS = "FullModel", "Dataset", "DifferenceModel"
PADDING = "\N{NO-BREAK SPACE}"
"""A blank at the edge of an identifier. It tells objects apart, but no name in the model has it."""
FLAGS = {"true": True, "1": True, "false": False, "0": False}


def identifier(text: str) -> str:
    """`_ID`, `#_ID` and `urn:uuid:ID` are one object."""
    text = text.rpartition("#")[2].removeprefix("urn:uuid:").removeprefix("_")
    if "%" not in text and "+" not in text:
        return text
    return re.sub(r"^ +| +$", lambda blanks: PADDING * len(blanks[0]), unquote_plus(text))


def local(tag: str) -> str:
    return tag.rpartition("}")[2]


@cache
def _term(tag: str) -> str:
    """A vendor's term keeps its namespace."""
    return local(tag) if any(space in tag for space in STANDARD_SPACES) else tag


def _is_number(text: str) -> bool:
    try:
        float(text)
    except ValueError:
        return False
    return True


@dataclass
class Objects:
    classes: dict[str, str] = field(default_factory=dict)
    values: dict[str, dict[str, str]] = field(default_factory=dict)
    asked: set[str] = field(default_factory=set, compare=False)
    """The attributes that have been read."""
    contradicted: list[tuple[str, str]] = field(default_factory=list)
    """The attributes and objects for which one file has two values."""

    @classmethod
    def in_document(cls, root: Element) -> Objects:
        classes, by_tag = {}, defaultdict[str, dict[str, str]](dict)
        contradicted = []
        for element in root:
            if element.tag.endswith(HEADERS):
                continue
            name = identifier(element.get(ID) or element.get(ABOUT, ""))
            classes[name] = _term(element.tag)
            for child in element:
                text = (child.text or "").strip() or identifier(child.get(RESOURCE, ""))
                if text and by_tag[child.tag].setdefault(name, text) != text:
                    contradicted.append((_term(child.tag), name))
        parts = (cls(values={_term(tag): values}) for tag, values in by_tag.items())
        return cls.union([cls(classes, contradicted=contradicted), *parts])

    @classmethod
    def union(cls, parts: Iterable[Objects]) -> Objects:
        """An object has the class that the first part gives it, and the values of the last."""
        whole = cls()
        for part in parts:
            for name, kind in part.classes.items():
                whole.classes.setdefault(name, kind)
            whole._take(part)
        return whole

    def in_state(self, *states: Objects) -> Objects:
        """The same objects, with further values."""
        whole = Objects(self.classes, dict(self.values), set(self.asked), list(self.contradicted))
        whole._by_class = self._by_class
        for state in states:
            whole._take(state)
        return whole

    def without(self, *classes: str) -> Objects:
        """The same objects, less the attributes that these classes define."""
        values = {key: values for key, values in self.values.items() if key.partition(".")[0] not in classes}
        return Objects(self.classes, values, contradicted=self.contradicted)

    def _take(self, other: Objects) -> None:
        self.contradicted += other.contradicted
        for attribute, values in other.values.items():
            self.values[attribute] = self.values[attribute] | values if attribute in self.values else values

    @cached_property
    def _by_class(self) -> dict[str, list[str]]:
        found = defaultdict(list)
        for name, kind in self.classes.items():
            found[kind].append(name)
        return found

    def of(self, *classes: str) -> Any:
        return np.array([name for kind in classes for name in self._by_class.get(kind, ())], dtype=object)

    def classes_of(self, names: Any) -> Any:
        return np.array([self.classes.get(name, "") for name in names], dtype=object)

    def __getitem__(self, attribute: str) -> dict[str, str]:
        """Several attributes, with blanks between them, are those that unlike classes have for one thing."""
        self.asked.update(parts := attribute.split())
        if len(parts) == 1:
            return self.values.get(attribute, {})
        return {name: value for part in reversed(parts) for name, value in self[part].items()}

    def having(self, attribute: str) -> dict[str, list[str]]:
        """By value, the objects that have it."""
        found = defaultdict(list)
        for name, value in self[attribute].items():
            found[value].append(name)
        return dict(found)

    def texts(self, attribute: str, names: Any, default: str = "") -> Any:
        get = self[attribute].get
        return np.array([get(name, default) for name in names], dtype=object)

    def labels(self, names: Any) -> Any:
        return self.texts("IdentifiedObject.name", names)

    def words(self, attribute: str, names: Any) -> Any:
        """Of an enumeration, without its own name."""
        return np.array([text.rpartition(".")[2] for text in self.texts(attribute, names)], dtype=object)

    def numbers(self, attribute: str, names: Any, default: Any = np.nan) -> Any:
        texts = self.texts(attribute, names, "nan")
        try:
            numbers = texts.astype(float)
        except ValueError:
            wrong = (name for name, text in zip(names, texts, strict=True) if not _is_number(text))
            refuse(f"objects whose {' or '.join(attribute.split())} is no number", wrong)
            raise
        return np.where(np.isnan(numbers), default, numbers)

    def solved(self, attribute: str, owner: str, names: Any) -> Any:
        """What the state variable of each object has, or NaN. `owner` is the variable's reference to it."""
        variables = {name: variable for variable, name in self[owner].items()}
        return self.numbers(attribute, np.array([variables.get(name, "") for name in names], dtype=object))

    def required(self, attribute: str, names: Any) -> Any:
        numbers = self.numbers(attribute, names)
        refuse(f"objects without {attribute}", np.asarray(names)[~np.isfinite(numbers)])
        return numbers

    def flags(self, attribute: str, names: Any, default: Any = False) -> Any:
        texts = self.texts(attribute, names)
        flags = np.array(np.broadcast_to(default, len(texts)), dtype=bool)
        for text in set(texts) - {""}:
            if text.lower() not in FLAGS:
                refuse(f"objects whose {attribute} is neither true nor false", np.asarray(names)[texts == text])
            flags[texts == text] = FLAGS[text.lower()]
        return flags

    def in_service(self, equipment: Any) -> Any:
        return self.flags("Equipment.inService", equipment, self.flags("Equipment.normallyInService", equipment, True))

    def closed(self, terminals: Any) -> Any:
        """Whether each is connected, and its equipment in service."""
        equipment = self.texts("Terminal.ConductingEquipment", terminals)
        return self.flags("ACDCTerminal.connected", terminals, True) & self.in_service(equipment)
