"""Every flow that is past the limit which applies to it is listed, for its outage or for the base case."""

import math
import random

import pytest
from named_networks import VALLEY, extended


def applying(limits, lasting_s):
    rungs = {duration: min(value for value, each in limits if each == duration) for _, duration in limits}
    return max((value for duration, value in rungs.items() if duration >= lasting_s), default=rungs[max(rungs)]), rungs


@pytest.mark.parametrize("seed", range(2))
def test_random_ladders(solve_named, seed):
    dice = random.Random(seed)
    ladders = {
        f"Line {line}": [(dice.uniform(2, 11), dice.choice([300, 1200, math.inf])) for _ in range(dice.randint(1, 4))]
        for line in range(30)
    }
    limits = [f"{line},from,MW,{value},{duration}" for line, own in ladders.items() for value, duration in own]
    tables = extended(
        VALLEY,
        branch=";".join(f"{line},Hill,Vale,0,1,1" for line in ladders),
        limit=";".join(["branch,end,unit,value,duration_s", *limits]),
    )
    solution = solve_named(tables, "Both,branch,North; Both,branch,South")
    for outage, lasting_s in (None, math.inf), ("Both", 600):
        flows, expected = solution.values("branches", "p_from_mw", outage), {}
        for line, own in ladders.items():
            limit, rungs = applying(own, lasting_s)
            if flows[line] > limit:
                expected[line] = limit, max((each for each, value in rungs.items() if flows[line] <= value), default=0)
        rows = solution.listed("violations", outage)
        assert len(expected) > 3
        assert {row["name"]: (row["limit"], row["allowed_s"]) for row in rows if row["kind"] == "flow"} == expected
