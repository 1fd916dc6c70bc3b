"""The outage list that goes with a model: the user's, or the default."""

from __future__ import annotations

import re
from pathlib import Path

from tieline.importer.con import con_list
from tieline.importer.model import Model
from tieline.importer.outages import default_list


def outage_list(file: Path | None, model: Model, raw_text: str | None) -> bytes:
    """A list in Tieline's own form names elements as the file does, and Tieline checks it."""
    if file is None:
        return default_list(model).encode()
    content = file.read_bytes()
    if file.suffix.lower() == ".con" or re.search(rb"^\s*CONTINGENCY\s[^,;]*$", content, re.I | re.M):
        return con_list(file, model, raw_text).encode()
    return content
