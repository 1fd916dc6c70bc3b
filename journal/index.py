#!/usr/bin/env python3
"""Writes the index of decisions and the index of bugs, from the first lines of the entries."""

import re
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent
KINDS = ("decisions", "bugs")


def listing(entry: Path) -> str:
    """An entry begins with its title, which a summary in a quotation and a mark of supersession may follow."""
    title, *opening = entry.read_text().split("\n\n")[:3]
    line = f"- [{title.removeprefix('# ')}]({entry.parent.name}/{entry.name})"
    for paragraph in opening:
        if paragraph.startswith("> "):
            line += ": " + paragraph.removeprefix("> ").replace("\n> ", " ").strip()
        elif mark := re.match(r"\*\*(Partly superseded|Superseded)\*\*", paragraph):
            line += f" *{mark[1]}.*"
    return line


def index(kind: str) -> str:
    lines = [f"# {kind.capitalize()}", "", "`journal/index.py` writes this page. Do not edit it."]
    for subject in sorted({entry.parent for entry in (JOURNAL / kind).glob("*/*.md")}):
        lines += ["", f"## {subject.name.replace('-', ' ').capitalize()}", ""]
        lines += map(listing, sorted(subject.glob("*.md")))
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    for kind in KINDS:
        (JOURNAL / kind / "README.md").write_text(index(kind))
