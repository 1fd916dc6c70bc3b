"""How the importer says no, and how it lists equipment."""

from __future__ import annotations

import sys
from collections.abc import Iterable


class BadInput(Exception):
    """A file cannot be taken. Nothing has been written or submitted."""


def complain(message: object) -> None:
    print(f"tieline: {message}", file=sys.stderr)


def listed(what: str, names: Iterable[object]) -> list[str]:
    """One line that names them all, or none if there are none."""
    unique = list(dict.fromkeys(str(name).strip() for name in names))
    return [f"{what} ({len(unique)}): {', '.join(unique)}"] if unique else []


def refuse(what: str, names: Iterable[object]) -> None:
    for line in listed(what, names):
        raise BadInput(line)
