"""A tie to a non-member is judged at both ends, as the whole file's import judges it."""

import pytest
from assessing import loadings, own_files
from founding import submitted
from importing import areas, imported
from sample_networks import TIES, pair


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
