"""Collapses that long steps find in a few exchanges keep their verdicts between distant centers."""

import numpy as np
from namespaces import in_namespaces
from open_bugs import open_bug, promised
from verdicts import claims_nothing, public_case, scaled
from wide_area import WideArea

from harness.case import write_case, write_outages
from harness.checker import Assessment

ROUND_TRIP_S = 0.2
LOADING = 1.09
COLLAPSES = {
    "branch": "624 629 630 1491 1700 1701 1983 2423 2424 2425 2427 2429 3044 3444 3445 4454 4455 4456 5385 5984 6604 "
    "6719 7527 7942 8084 8086 8310 8341 8843 8844 8845 8854 8855 8877 8878",
    "generator": "1202 1203",
}


def near_its_nose():
    case = public_case("case6470rte", "case6470rte-in-two")
    case.gen["pmax"][:] = 2 * np.maximum(case.gen["pmax"], case.gen["pg"])
    case.gen["pmin"][:] = np.minimum(case.gen["pmin"], 0)
    return scaled(scaled(case, "bus", pd=LOADING, qd=LOADING), "gen", pg=LOADING)


@open_bug("lockstep-at-noses-fills-the-cycle", is_race=True)
@in_namespaces
def test_no_collapse_is_left_undetermined_on_a_long_link(program, tmp_path):
    outages = {f"{kind}-{row}": [(kind, int(row))] for kind, rows in COLLAPSES.items() for row in rows.split()}
    write_case(near_its_nose(), tmp_path / "case.m")
    write_outages(outages, tmp_path / "contingencies.csv")
    federation = WideArea(program, tmp_path, tmp_path, "--replicas", 1)
    federation.set_apart(ROUND_TRIP_S)
    with federation.running():
        outcome = federation.decide(1)
        promised(outcome["state"] == "published", outcome)
        assessment = Assessment(federation.replicas, 1)
    undetermined = [name for name in outages if claims_nothing(assessment, name)]
    promised(not undetermined, f"{len(undetermined)} of {len(outages)} are undetermined: {undetermined}")
