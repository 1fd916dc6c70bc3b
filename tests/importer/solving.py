"""Gives a case the voltages of its own solution, as a control system's export has them."""

import copy
from tempfile import mkdtemp

from cgmes_case import of, packed
from importing import areas, imported
from raw_records import raw


def solution_of(program, scratch, content):
    """The buses and the units, by name."""
    file = scratch / mkdtemp(dir=scratch) / "export"
    with imported(program, file, content, "--areas", 1, "--slack", "reference") as federation:
        [area] = areas(federation)
    return [{row["name"]: row for row in area[table]} for table in ("buses", "generators")]


def with_sv(program, scratch, case, left_out=()):
    """For CGMES without nodes."""
    buses, _ = solution_of(program, scratch, packed(case.files()))
    for place in case.kv.keys() - set(left_out):
        voltage = {"v": case.kv[place] * buses[place]["vm_pu"], "angle": buses[place]["va_deg"]}
        case.add("SvVoltage", f"{place}-sv", of("SvVoltage", TopologicalNode=f"#{place}", **voltage), part="SV")
    return case


def solved(program, scratch, case):
    """For the records of RAW. The units get their outputs too."""
    buses, units = solution_of(program, scratch, raw(case))
    case = copy.deepcopy(case)
    for bus in case["bus"]:
        found = buses[f"B{bus['ibus']}"]
        bus |= {"vm": f"{found['vm_pu'] or 0:.5f}", "va": f"{found['va_deg'] or 0:.4f}"}
    for unit in case["generator"]:
        found = units["B{}-G{}".format(unit["ibus"], unit.get("machid", "1").strip("'"))]
        unit |= (
            {"pg": f"{found['p_mw']:.3f}", "qg": f"{found['q_mvar']:.3f}"} if found["p_mw"] or found["q_mvar"] else {}
        )
    return case
