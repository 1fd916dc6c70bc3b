"""Usage: python publish.py FED

Plays every center of a running study federation: submits its first snapshot with 1% more load, then reads the result.
"""

import sys
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path

import pandas as pd

import tieline


def publish(centers: dict[Path, tieline.Client]) -> None:
    ours = next(iter(centers.values()))
    status = ours.status()
    snapshot = 1 + max((each["snapshot"] for each in status["recent"] + status["pending"]), default=0)
    measured_at = datetime.now(UTC)
    for folder, center in centers.items():
        readings = pd.read_csv(folder / "snapshots/1.csv")
        readings.loc[readings["field"] == "pd", "value"] *= 1.01
        center.submit(snapshot, readings, measured_at=measured_at)

    outcome = ours.wait(snapshot)
    if not outcome.published:
        sys.exit(f"Snapshot {snapshot} is incomplete: {outcome.reason} {', '.join(outcome.missing_areas)}")
    area = ours.area(snapshot)
    print(f"Snapshot {snapshot} is published. Outages: {ours.solution(snapshot).contingency_counts}")
    print(f"\nLowest voltages of {status['center']}:\n{area.buses.nsmallest(3, 'vm_pu')}")
    print(f"\nIts first violations, of {len(area.violations)}:\n{area.violations.head()}")


if __name__ == "__main__":
    folders = sorted(Path(sys.argv[1]).glob("centers/*")) if len(sys.argv) == 2 else []
    if not folders:
        sys.exit(__doc__)
    with ExitStack() as clients:
        publish({folder: clients.enter_context(tieline.Client.from_folder(folder)) for folder in folders})
