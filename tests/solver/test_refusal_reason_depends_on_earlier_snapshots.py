"""The reason for which a snapshot is refused follows from its readings, whatever was solved before it."""

from deployment import Deployment
from open_bugs import promised
from verdicts import PUBLIC_CASES

from harness.case import read_case, write_case, write_outages

SOUND, OVERLOADED = 1, 2


def write_study(folder):
    case = read_case(PUBLIC_CASES / "case118.m")
    write_case(case, folder / "case.m")
    write_outages({"a line": [("branch", 1)]}, folder / "contingencies.csv")
    (folder / "snapshots").mkdir()
    for number, factor in ((SOUND, 1), (OVERLOADED, 10)):
        rows = [
            f"bus,{bus:.0f},{field},{factor * load}\n"
            for field in ("pd", "qd")
            for bus, load in zip(case.bus["number"], case.bus[field], strict=True)
        ]
        (folder / f"snapshots/{number}.csv").write_text("table,element,field,value\n" + "".join(rows))


def test_the_same_readings_are_refused_alike_before_and_after_a_solution(program, tmp_path):
    write_study(tmp_path)
    options = "--replicas", 1, "--areas", 3, "--deadline", 300
    with Deployment(program, tmp_path, tmp_path, *options).running() as federation:
        outcomes = []
        for snapshot, number in enumerate((OVERLOADED, SOUND, OVERLOADED), start=1):
            federation.submit(snapshot, federation.replicas, number=number)
            first, *_ = [replica.outcome(snapshot) for replica in federation.replicas]
            outcomes.append(first)
    before, sound, after = outcomes
    assert sound["state"] == "published", sound
    assert before["reason"] in ("diverged", "shortfall"), before
    promised(after["reason"] == before["reason"], (before, after))
