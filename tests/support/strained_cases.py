"""Public cases near collapse. `strains.json` has the changes, and the margins that a central continuation gives."""

import json
from dataclasses import replace

import numpy as np
from deployment import Deployment
from open_bugs import promised
from steps import publish
from verdicts import NETWORKS, PUBLIC_CASES, collapses_at, scaled, with_idle_buses

from harness.case import read_case, write_case, write_outages

STRAINS = json.loads((NETWORKS / "strains.json").read_text())


def strained(name):
    strain, case = STRAINS[name], read_case(PUBLIC_CASES / f"{name.partition('-')[0]}.m")
    loads = np.array(strain["loads"].split(), float)
    case = scaled(scaled(case, "bus", pd=loads, qd=loads), "gen", pg=strain["generation"])
    case.branch["status"][np.array(strain["open"], int) - 1] = 0
    if name.startswith("case59"):
        case.bus["vm"][:], case.bus["va"][:], case.gen["pmax"][:] = 1, 0, 19998
    return replace(case, bus=case.bus | {"area": np.array(list(strain["areas"]), float)})


def check_collapse(program, folder, case, outage, margin, *options):
    write_case(case, folder / "case.m")
    write_outages({"outage": outage}, folder / "contingencies.csv")
    with Deployment(program, folder, folder, "--replicas", 1, *options).running() as federation:
        assessment = publish(federation, 1)
        promised(collapses_at(assessment, "outage", margin), assessment.outages["outage"])


def check_margin(program, folder, name, idle_buses, idle_row=0):
    strain = STRAINS[name]
    case = with_idle_buses(strained(name), idle_buses, idle_row)
    check_collapse(program, folder, case, list(map(tuple, strain["outage"])), strain["margin"], *strain["options"])
