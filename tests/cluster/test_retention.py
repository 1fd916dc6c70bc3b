"""Retention limits, from the settings file to the answers and the files on disk."""

from pathlib import Path

from steps import publish

from harness.federation import split
from harness.replica import wait_until

LIMITS = {"area-1": "detail_hours = 0.0001", "area-2": "solution_gb = 0.000001"}


def blobs(replica):
    return len(list(Path(replica.data_dir).glob("blobs/*/*")))


def test_each_center_erases_what_is_past_its_own_limits_and_never_the_latest(program, study, tmp_path):
    federation = split(program, study, tmp_path)
    for center, limit in LIMITS.items():
        for file in (tmp_path / "centers" / center).glob("replica-*.toml"):
            file.write_text(f"{file.read_text()}[retention]\n{limit}\n")
    with federation.running():
        *_, latest = (publish(federation, number, number) for number in (1, 2, 3))
        # Beside the model, a snapshot has its submission, seal, assessment, results and detail.
        kept = {"area-1": 14, "area-2": 6, "area-3": 16}
        wait_until(lambda: all(blobs(each) == kept[each.center] for each in federation.replicas), "old blobs are gone")

        key = next(entry["key"] for entry in latest.outages.values() if entry["status"] == "solved")
        paths = ["1/area", f"1/area?contingency={key}", f"3/area?contingency={key}"]
        statuses = [
            [each.call("GET", f"/v1/solutions/{path}").status for path in paths] for each in federation.one_per_center()
        ]
        assert statuses == [[200, 410, 200], [410, 410, 200], [200, 200, 200]]
