"""A snapshot is refused only if it has no solution. This one's is reached from the case's own by lowering the load."""

from deployment import Deployment
from open_bugs import promised
from verdicts import public_case, scaled, spans

from harness.case import write_case, write_outages
from harness.checker import Assessment

LOADING = 0.9
SPAN_PU = (0.915, 1.207)


def test_a_dynamic_equivalent_is_published_with_less_than_its_load(program, tmp_path):
    case = public_case("case145", "case145-in-two")
    write_case(scaled(scaled(case, "bus", pd=LOADING, qd=LOADING), "gen", pg=LOADING), tmp_path / "case.m")
    write_outages({"a line": [("branch", 1)]}, tmp_path / "contingencies.csv")
    options = "--replicas", 1, "--slack", "reference", "--deadline", 100
    with Deployment(program, tmp_path, tmp_path, *options).running() as federation:
        outcome = federation.decide(1)
        promised(outcome["state"] == "published", outcome)
        promised(spans(Assessment(federation.replicas, 1).areas, SPAN_PU), "another state is published")
