"""The same readings give the same margin, whichever snapshots came before."""

import numpy as np
from verdicts import OUTAGE, check_repeatedly, claims_nothing, collapses_at, public_case, scaled

STATION_BUS = 428
MARGIN = 0.413
"""By the central continuation."""


def is_right(assessment):
    return claims_nothing(assessment, OUTAGE) or collapses_at(assessment, OUTAGE, MARGIN)


def test_the_loss_of_a_busbar_has_its_margin_from_the_first_snapshot_on(program, tmp_path):
    case = scaled(public_case("case_ACTIVSg500", "ACTIVSg500"), "bus", pd=1.17, qd=1.17)
    case = scaled(case, "gen", pg=1.168, pmax=2)
    rows = np.flatnonzero((case.branch["from"] == STATION_BUS) | (case.branch["to"] == STATION_BUS)) + 1
    check_repeatedly(program, case, [("branch", row) for row in rows], tmp_path, is_right)
