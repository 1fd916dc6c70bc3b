"""The findings, as the Markdown tables of the manual."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable, Sequence

from bench.peers.verdict import Verdict
from bench.validate.trial import BASE, Row

BASE_PEERS = ("MATPOWER", "pandapower", "lightsim2grid", "PowSyBl")
OUTAGE_PEERS = BASE_PEERS[2:]


def _table(header: Sequence[str], lines: Iterable[Sequence[object]]) -> str:
    return "\n".join("| " + " | ".join(map(str, line)) + " |" for line in [header, ["---"] * len(header), *lines])


def _of(rows: Sequence[Row], peer: str, base: bool) -> list[Row]:
    return [row for row in rows if row.peer == peer and (row.state == BASE) == base]


def _agreement(rows: Sequence[Row]) -> str:
    """The largest distance among those that agree, and how many of those that both sides solved do."""
    distances = [row.finding.distance_pu for row in rows if row.finding.verdict == Verdict.AGREE]
    both = sum(row.finding.distance_pu > 0 or row.finding.verdict == Verdict.AGREE for row in rows)
    return (f"{max(distances):.0e} " if distances else "") + f"({len(distances)}/{both})" if both else ""


def report(rows: Sequence[Row]) -> str:
    columns = [(peer, True) for peer in BASE_PEERS] + [(peer, False) for peer in OUTAGE_PEERS]
    header = [f"{'Base' if base else 'Outages'}: {peer}" for peer, base in columns]
    by_case = []
    for case in dict.fromkeys(row.case for row in rows):
        own = [row for row in rows if row.case == case]
        faults = len({(row.rules, row.cut, row.state) for row in own if row.finding.verdict.is_fault})
        by_case.append([case, *(_agreement(_of(own, *column)) for column in columns), faults])
    counts = [Counter(row.finding.verdict for row in _of(rows, *column)) for column in columns]
    by_verdict = [[verdict, *(count[verdict] for count in counts)] for verdict in Verdict]
    return _table(["Case", *header, "Faults"], by_case) + "\n\n" + _table(["Verdict", *header], by_verdict)


def describe(row: Row) -> str:
    finding = row.finding
    where = f"{row.case} {row.rules} cut {row.cut}, {row.state}, {row.peer}"
    return f"{where}: {finding.verdict}, {finding.distance_pu:.1e} pu; {finding.detail}"
