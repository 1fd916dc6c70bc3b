"""Compares two files of `solve_study --verdicts`, such as those of two versions of the solver on the same networks."""

from __future__ import annotations

import argparse
from collections import Counter, defaultdict
from pathlib import Path

Case = tuple[str, str]
ABSENT = "absent"


def read_verdicts(path: Path) -> dict[Case, str]:
    """By network and case. A base case's verdict starts with `base`, so that it is counted apart."""
    verdicts = {}
    for line in path.read_text().splitlines():
        network, case, reason = line.split("\t")
        verdict = "solved" if reason == "REASON_NONE" else reason.removeprefix("REASON_").lower()
        verdicts[network, case] = f"base {verdict}" if case == "base" else verdict
    return verdicts


def report(before: dict[Case, str], after: dict[Case, str], named: int) -> list[str]:
    """Each change, with its share of the cases that had the earlier verdict."""
    totals = Counter(before.values())
    changes = defaultdict(list)
    for case, verdict in before.items():
        if after.get(case, ABSENT) != verdict:
            changes[verdict, after.get(case, ABSENT)].append(" ".join(case))
    lines = [", ".join(f"{count} {verdict}" for verdict, count in totals.most_common())]
    for (old, new), cases in sorted(changes.items()):
        lines.append(f"{old} -> {new}: {len(cases)} ({len(cases) / totals[old]:.4%})")
        lines += [f"  {case}" for case in sorted(cases)[:named]]
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.verdicts", description=__doc__)
    parser.add_argument("before", type=Path)
    parser.add_argument("after", type=Path)
    parser.add_argument("--named", type=int, default=10, help="how many cases to name for each kind of change")
    arguments = parser.parse_args()
    print("\n".join(report(read_verdicts(arguments.before), read_verdicts(arguments.after), arguments.named)))


if __name__ == "__main__":
    main()
