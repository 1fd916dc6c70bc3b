"""Hard outages share no budget, so the rest of the list changes no verdict."""

from deployment import Deployment
from steps import publish
from verdicts import PUBLIC_CASES

from harness.case import read_case, write_case

COPIES = 3


def test_copies_of_many_hard_outages_are_decided_alike(program, tmp_path):
    """With so many ties, one center's searches send over 300 MB."""
    case, study = read_case(PUBLIC_CASES / "case300.m"), tmp_path / "study"
    case.bus["area"][:250] = 1
    case.bus["area"][250:] = case.bus["area"][::25] = 2
    (study / "snapshots").mkdir(parents=True)
    write_case(case, study / "case.m")
    counts = {"gen": len(case.gen["bus"]), "branch": len(case.branch["from"])}
    elements = [(kind, row) for kind, count in counts.items() for row in range(1, count + 1)]
    listed = "".join(f"{kind}-{row}-{copy},{kind},{row}\n" for copy in range(COPIES) for kind, row in elements)
    (study / "contingencies.csv").write_text(f"id,kind,element\n{listed}")
    (study / "snapshots/1.csv").write_text("table,element,field,value\n")
    with Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", 600).running() as federation:
        outages = publish(federation, 1).outages
    assert sum(outage["reason"] == "collapse" for outage in outages.values()) >= 40 * COPIES
    for kind, row in elements:
        assert len({outages[f"{kind}-{row}-{copy}"]["reason"] for copy in range(COPIES)}) == 1, (kind, row)
