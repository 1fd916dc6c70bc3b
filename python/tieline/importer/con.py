"""PSS/E's contingency descriptions, which PowerIO reads, as an outage list."""

from __future__ import annotations

import io
import json
from collections import Counter
from itertools import permutations
from pathlib import Path
from typing import Any

import pandas as pd
import powerio

from tieline.importer.model import Model
from tieline.importer.outages import list_text, rows_of, single_outages
from tieline.importer.refusal import BadInput, refuse


def _parsed(text: str) -> Any:
    return json.loads(powerio.serialize(powerio.parse(io.StringIO(text), format="psse-con")).text or "")


def _candidates(action: Any) -> list[str]:
    """The names that PowSyBl may have given to what the action takes out."""
    match action["kind"]:
        case "open_branch":
            ends = permutations([action["from"], action["to"]])
            return [f"{kind}-{one}-{other}-{action['circuit']}" for one, other in ends for kind in "LT"]
        case "open_three_winding":
            return [f"T-{a}-{b}-{c}-{action['circuit']}" for a, b, c in permutations(action["buses"])]
        case "remove_machine":
            return [f"B{action['bus']}-G{action['id']}"]
        case "disconnect_bus":
            return [f"B{action['bus']}"]
    return []


def _key(name: str) -> str:
    return name.replace(" ", "").upper()


def _expanded(path: Path, text: str, raw_text: str | None) -> str:
    subsystems = path.with_suffix(".SUB" if path.suffix.isupper() else ".sub")
    if raw_text is None or not subsystems.exists():
        raise BadInput(f"it states outages by subsystem, which needs a RAW file and {subsystems}")
    network = powerio.parse(io.StringIO(raw_text), format="psse").value
    return str(network.expand_contingencies(text, subsystems.read_text("utf-8-sig"))[0])


def _cases(path: Path, raw_text: str | None) -> list[Any]:
    text = path.read_text("utf-8-sig")
    statements = [words for line in text.splitlines() if (words := line.partition("/")[0].upper().split())]
    statements = [words for words in statements if words[0] != "COM"]
    parsed = _parsed(text)
    if parsed["value"]["data"].get("automatic"):
        parsed = _parsed(_expanded(path, text, raw_text))
        refuse(
            "subsystems that were not found",
            (rule["subsystem"] for rule in parsed["value"]["data"].get("automatic", [])),
        )
    refuse("statements that were not understood", (finding["message"] for finding in parsed.get("diagnostics", [])))
    if sum(words == ["END"] for words in statements) <= sum(words[0] == "CONTINGENCY" for words in statements):
        raise BadInput("it lacks the END that closes the file, so it may be cut off")
    return list(parsed["value"]["data"].get("cases", []))


def con_list(path: Path, model: Model, raw_text: str | None, by_name: bool) -> str:
    known: dict[str, list[tuple[str, int, str]]] = {}
    for rows in (*single_outages(model).values(), rows_of(model, "bus", model["bus"].name)):
        for outage, kind, element, name in rows.itertuples(index=False):
            known.setdefault(_key(outage), []).append((kind, element, name))
    try:
        cases = _cases(path, raw_text)
        refuse(
            "names that several outages have", (name for name, n in Counter(c["name"] for c in cases).items() if n > 1)
        )
        refuse("outages that take nothing out", (case["name"] for case in cases if not case.get("actions")))
        outages, unknown, unmodelled = [], [], []
        for case in cases:
            for action in case["actions"]:
                names = _candidates(action)
                if found := [known[_key(name)] for name in names if _key(name) in known]:
                    outages += [(case["name"], *row) for row in found[0]]
                elif names:
                    unknown.append(f"{case['name']} ({names[0]})")
                else:
                    unmodelled.append(f"{case['name']} ({action['kind'].replace('_', ' ')})")
        refuse("outages of equipment that the network lacks", unknown)
        refuse("outages that do more than take out branches, units and buses", unmodelled)
    except (BadInput, powerio.PowerIOError, UnicodeDecodeError) as error:
        raise BadInput(f"{path}: {error}") from error
    return list_text(pd.DataFrame(outages, columns=["id", "kind", "element", "name"]).drop_duplicates(), by_name)
