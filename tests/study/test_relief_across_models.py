"""A relief is of its own snapshot's model, whatever the latest solution's is."""

from itertools import product

import pytest
from scene import TOWN, rows_text

SPURS = range(40)
ENDS = {90: "done", 1300: "unbalanced", 90_000: "unbalanced"}


def with_spurs(model):
    buses = "".join(f"{10 + number},Spur {number},220,2\n" for number in SPURS)
    lines = "".join(f"{10 + number},Path {number},4,{10 + number},0.01,100\n" for number in SPURS)
    return model.replace("\n[branch]", f"{buses}\n[branch]").replace("\n[tie]", f"{lines}\n[tie]")


@pytest.mark.parametrize("is_older", [False, True])
def test_one_of_equipment_that_the_latest_model_lacks_has_its_end(stage, is_older):
    town = stage(TOWN, [])
    town.publish()
    town.revise(2, with_spurs)
    town.last = 2
    town.submit(1)
    town.submit(2, [] if is_older else ["load,Homes,p,100000"])
    assert town[2].outcome(2)["state"] == ("published" if is_older else "incomplete")
    if is_older:
        town.revise(2)
        town.publish()
    for (kind, name), (mw, end) in product([("voltage", "Spur 39"), ("flow", "Path 39")], ENDS.items()):
        relieve = {"kind": kind, "element": name, "contingency": None}
        study = town.study(2, snapshot=2, changes=rows_text(f"load,Homes,p,{mw}"), relieve=relieve)
        assert (study["reason"] or study["state"]) == end
        if end == "done":
            assert town[2].get(f"/v1/studies/{study['study']}/relief")["name"] == name
