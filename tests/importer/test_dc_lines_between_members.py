"""A DC line between two centers that import their own areas is lost as it is in the whole file."""

import pytest
from founding import founded, submitted
from importing import imported
from raw_records import network, raw
from studying import done

NAME = "VscDcTransmissionLine-LINK"


def linked(mw):
    """Each converter hangs on a line of its own, at unlike voltages."""
    buses = ("baskv=230 ide=3", "baskv=230 area=2", "baskv=230 ide=2 area=2", "baskv=230", "baskv=500 area=2")
    return raw(
        network(
            bus=[f"ibus={number} {rest}" for number, rest in enumerate(buses, 1)],
            load=["ibus=2 pl=500 ql=10"],
            generator=[f"ibus={bus} pg=250 pt=900 pb=0" for bus in (1, 3)],
            acline=[f"ibus={one} jbus={other} xpu=0.03" for one, other in ("12", "32", "14", "25")],
            vscdc=[f"name='LINK' rdc=0 ibus1=4 type1=1 dcset1=320 ibus2=5 type2=2 dcset2={mw}"],
        )
    )


def tie_mw(replica, snapshot, outage):
    assert replica.outcome(snapshot)["state"] == "published"
    path = f"/v1/solutions/{snapshot}/area"
    [key] = (each["key"] for each in replica.get(path)["contingencies"] if each["id"] == outage)
    after = replica.get(f"{path}?contingency={key}")
    [line] = (each for each in after["branches"] + after["ties"] if each["name"] == "L-1-2-1")
    return abs(line["p_mw" if "p_mw" in line else "p_from_mw"])


def test_either_owner_loses_both_ends(program, tmp_path):
    outages = [("west", NAME), ("east", NAME), ("west", "L-1-4-1"), ("east", "L-2-5-1"), ("east", "B3-G1")]
    with imported(program, tmp_path / "whole.raw", linked(200), "--areas", 1) as federation:
        expected = [tie_mw(federation.replicas[0], 1, outage) for _, outage in outages]
    assert expected == pytest.approx([250] * 4 + [300], abs=0.1)
    with founded(program, tmp_path, dict.fromkeys(("west", "east"), tmp_path / "whole.raw"), by_area=True) as centers:
        models = set()
        for cycle, flows in enumerate(((200, 200), (150, 149)), 1):
            for (_, watcher), mw in zip(centers.values(), flows, strict=True):
                models.add(submitted(watcher.take(f"{cycle}.raw", linked(mw)))[1])
            checked = outages if cycle == 1 else outages[:4]
            found = [tie_mw(centers[owner][0], cycle, outage) for owner, outage in checked]
            assert found == pytest.approx(expected[: len(checked)], abs=0.1)
        assert len(models) == len(centers)
        program.succeed("verify", "--config", tmp_path / "west/FED/centers/west/replica-0.toml", 2, "--outages", 0)
        west = centers["west"][0]
        study = done(west, snapshot=2, absent=["east"])["study"]
        assert west.get(f"/v1/studies/{study}/area")["ties"][0]["p_mw"] == pytest.approx(100, abs=1)
