"""A tie to a non-member is judged at both ends, as the whole file's import judges it."""

import pytest
from founding import submitted
from importing import areas, imported
from raw_records import network, raw
from test_files_that_end_at_the_border import own_files

TIES = {
    "charged line": {"acline": ["ibus=1 jbus=2 rpu=0.01 xpu=0.1 bpu=0.6 rate1=40"]},
    "reactor at its own end": {"acline": ["ibus=2 jbus=1 xpu=0.1 bpu=0.2 bj=-0.3 rate1=10"]},
    "reactor at the far end": {"acline": ["ibus=2 jbus=1 xpu=0.1 bpu=0.2 bi=-0.9 gi=0.01 rate1=10"]},
    "own transformer": {"transformer": ["ibus=1 jbus=2 x1_2=0.1 windv1=1.08 wdg1rate1=10"]},
    "outsider's transformer": {"transformer": ["ibus=2 jbus=1 x1_2=0.1 windv1=0.93 wdg1rate1=10"]},
}


def pair(tie, far_deg=0.0):
    far_kv = 115 if "transformer" in tie else 230
    buses = ["ibus=1 baskv=230 ide=3", f"ibus=2 baskv={far_kv} area=2 ide=2 vm=0.97 va={far_deg:.6f}"]
    units = ["ibus=1 pg=70 pt=200 pb=0", "ibus=2 pg=0 pt=0 pb=0 vs=0.97"]
    return raw(network(bus=buses, load=["ibus=1 pl=50", "ibus=2 pl=20"], generator=units, **tie))


def loadings(*results):
    rows = (
        row for area in results for row in area["violations"] if "limit_element" in row and not row.get("contingency")
    )
    return sorted(row["value"] / row["limit"] for row in rows)


def solved_whole(program, folder, tie):
    """The file with its solution, and the loadings of the ends that are overloaded."""
    with imported(program, folder / "whole.raw", pair(tie), "--areas", 1) as federation:
        [area] = areas(federation)
    return pair(tie, area["buses"][1]["va_deg"]), loadings(area)


def published_loadings(centers, content):
    for _, watcher in centers.values():
        submitted(watcher.take("1.raw", content))
    assert all(replica.outcome(1)["state"] == "published" for replica, _ in centers.values())
    return loadings(*(replica.get("/v1/solutions/1/area") for replica, _ in centers.values()))


@pytest.mark.parametrize("tie", TIES)
def test_a_tie_to_an_outsider_is_judged_at_both_ends(program, tmp_path, tie):
    content, expected = solved_whole(program, tmp_path, TIES[tie])
    assert len(expected) == (1 if tie == "charged line" else 2)
    with own_files(program, tmp_path, {"solo": content}) as centers:
        assert published_loadings(centers, content) == pytest.approx(expected, rel=1e-3)


def test_a_members_end_is_judged_only_by_that_member(program, tmp_path):
    content, expected = solved_whole(program, tmp_path, TIES["reactor at the far end"])
    with own_files(program, tmp_path, {"west": content, "east": content}) as centers:
        assert published_loadings(centers, content) == pytest.approx(expected, rel=1e-3)
