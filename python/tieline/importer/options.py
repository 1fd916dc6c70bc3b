"""What the user says about the files."""

from __future__ import annotations

from dataclasses import dataclass


@dataclass(frozen=True)
class Options:
    own: bool = False
    """The file is one center's own, so that its boundary points become ties."""
    area: int | None = None
    """The center is only this area of the file."""
    boundaries: frozenset[str] | None = None
    """The names of the ties in the charter, if the importer knows that."""
    hold_controls: bool = False
    faults: tuple[str, ...] = ()
    """The kinds of outage that the default list has beyond branches and units."""
    outage_rating: int = 1
    """Which of a RAW file's ratings holds after an outage."""
