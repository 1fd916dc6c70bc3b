"""A base case is published, whatever halves of a tie its owners declare.

The tie has 30 degrees across it. One owner's half is a line with about twice that, and the other's is a capacitor.
"""

import re

from open_bugs import promised
from small_networks import deploy

BUSES = [(3, 0, 0, 0, 1), (2, 250, 0, 0, 2)]
UNITS = [(1, 249, 999, -999, 1), (2, 1, 999, -999, 1)]
BRANCHES = [(1, 2, 0, 0.2, 0)]


def test_a_line_and_its_capacitor_as_the_halves_get_no_snapshot_refused(program, tmp_path):
    deployment = deploy(program, tmp_path, BUSES, UNITS, BRANCHES, outage="branch-2", stubs=130)
    models = sorted(tmp_path.glob("**/centers/area-*/model.m"))
    for model, x_pu in zip(models, ("0.4", "-0.2"), strict=True):
        text = model.read_text()
        row = re.search(r"mpc\.tie = \[\n(.*?);\n", text)[1]
        cells = row.split()
        model.write_text(text.replace(row, " ".join([*cells[:7], x_pu, *cells[8:15], "1"])))
    with deployment.running() as federation:
        outcome = federation.decide(1)
        promised(outcome["state"] == "published", outcome)
