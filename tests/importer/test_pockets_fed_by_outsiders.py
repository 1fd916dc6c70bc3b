"""A part of the center that gets all its power from an area that is no member."""

from founding import founded, submitted
from open_bugs import open_bug, promised
from raw_records import network, raw

POCKET = network(
    bus=[
        "ibus=1 baskv=230 ide=3 area=1",
        "ibus=2 baskv=230 ide=2 area=2 va=-0.5730",
        "ibus=3 baskv=230 area=1 vm=0.99995 va=-0.8595",
        "ibus=4 baskv=230 area=1 vm=0.99994 va=-1.1460",
    ],
    load=["ibus=2 pl=150", "ibus=4 pl=50"],
    generator=["ibus=1 pg=100 pt=300 pb=0", "ibus=2 pg=100 pt=300 pb=0"],
    acline=["ibus=1 jbus=2 xpu=0.01", "ibus=2 jbus=3 xpu=0.01", "ibus=3 jbus=4 xpu=0.01 rate1=40"],
)
"""Buses 3 and 4 hang on the other area's bus 2, and the line between them is overloaded."""


@open_bug("pocket-fed-by-an-outsider-is-dark")
def test_load_that_an_outsider_feeds_is_live(program, tmp_path):
    (file := tmp_path / "first.raw").write_bytes(raw(POCKET))
    with founded(program, tmp_path, {"west": file}, by_area=True) as centers:
        replica, watcher = centers["west"]
        submitted(watcher.take("1.raw", raw(POCKET)))
        assert replica.outcome(1)["state"] == "published"
        area = replica.get("/v1/solutions/1/area")
    promised(area["lost_load_mw"] == 0, f"it says: {area['cautions']}")
    assert "L-3-4-1" in [each["name"] for each in area["violations"] if not each["contingency"]]
