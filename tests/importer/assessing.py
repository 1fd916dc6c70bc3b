"""Ways to have an export solved, and to read the results."""

import pytest
import raw_records
from cgmes_case import packed
from founding import founded, own_flows, submitted
from importing import areas, flows_in, imported, published
from raw_records import raw
from sample_networks import FORK
from studying import HEADER, done


def flows_of(program, folder, files):
    (file := folder / "network.zip").write_bytes(packed(files))
    program.succeed("import", file, folder / "study")
    with published(program, folder / "study") as federation:
        return flows_in(areas(federation))


def assessment(replica, snapshot, must_solve_all=True):
    """The angles, and the flows in the base case and after each outage."""
    assert (outcome := replica.outcome(snapshot))["state"] == "published", outcome
    base = replica.get(path := f"/v1/solutions/{snapshot}/area")
    unsolved = {each["contingency"] for each in base["no_solution"]}
    assert not (must_solve_all and unsolved)
    states = {"": base} | {
        each["id"]: replica.get(f"{path}?contingency={each['key']}")
        for each in base["contingencies"]
        if each["key"] not in unsolved
    }
    return {bus["name"]: bus["va_deg"] for bus in base["buses"]} | {
        (outage, name, part): power
        for outage, state in states.items()
        for name, flow in flows_in([state]).items()
        for part, power in enumerate(flow)
    }


def loadings(*results):
    rows = (
        row for area in results for row in area["violations"] if "limit_element" in row and not row.get("contingency")
    )
    return sorted(row["value"] / row["limit"] for row in rows)


def own_files(program, folder, contents, *options):
    for name, content in contents.items():
        (folder / f"{name}.raw").write_bytes(content)
    return founded(program, folder, {name: folder / f"{name}.raw" for name in contents}, *options, by_area=True)


def first_cycle_mw(centers, contents):
    for name, (_, watcher) in centers.items():
        submitted(watcher.take("1.raw", contents[name]))
    return {name: abs(mw) for name, (mw, _) in own_flows(centers, 1).items()}


def studied(replica, **order):
    return replica.get(f"/v1/studies/{done(replica, snapshot=1, **order)['study']}/area")


def study_of(program, folder, case, *options):
    (folder / "case.raw").write_bytes(raw_records.raw(case))
    program.succeed("import", folder / "case.raw", folder / "study", *options)
    return folder / "study"


def assessed_with(program, folder, case, statements, *options):
    """The only center's results, for a list of one outage."""
    (folder / "list.con").write_text(f"CONTINGENCY ONLY\n{statements}\nEND\nEND\n")
    with published(program, study_of(program, folder, case, "--outages", folder / "list.con", *options)) as federation:
        [area] = areas(federation)
    return area


def violated(area):
    return {row["name"] for row in area["violations"]}


def after_outages(program, folder, outages, *options):
    """The base case, and the state after each of them."""
    (folder / "case.raw").write_bytes(raw(FORK))
    (folder / "list.con").write_text(
        "".join(f"CONTINGENCY C{n}\n{each}\nEND\n" for n, each in enumerate(outages)) + "END\n"
    )
    program.succeed("import", folder / "case.raw", folder / "study", "--outages", folder / "list.con", *options)
    with published(program, folder / "study", "--slack", "reference") as federation:
        (base,) = areas(federation)
        keys = (each["key"] for each in sorted(base["contingencies"], key=lambda each: each["id"]))
        return [base, *(federation.replicas[0].get(f"/v1/solutions/1/area?contingency={key}") for key in keys)]


def neighbours(program, folder, content):
    (first := folder / "first.raw").write_bytes(content)
    return founded(program, folder, {"west": first, "east": first}, by_area=True)


def studied_with(replica, change):
    study = done(replica, snapshot=1, changes=f"{HEADER}{change}\n")["study"]
    return replica.get(f"/v1/studies/{study}/area")


def mvar_at(area, *buses):
    return sum(unit["q_mvar"] for unit in area["generators"] if unit["name"].startswith(buses))


def imported_area(program, folder, name, content):
    """What the importer says, and the base case."""
    (folder / name).write_bytes(content)
    said = program.succeed("import", folder / name, folder / f"study-{name}")
    with published(program, folder / f"study-{name}", "--areas", 1, "--settle") as federation:
        return said, areas(federation)[0]


def regulating_taps(area):
    return [device["name"] for device in area["devices"] if device["kind"] == "tap"]


def assert_alike(found, expected):
    assert found == {name: pytest.approx(flow, abs=0.02) for name, flow in expected.items()}


def powers(area):
    return flows_in([area]) | {unit["name"]: [unit["p_mw"], unit["q_mvar"]] for unit in area["generators"]}


def assert_studies_equal_exports(program, folder, breaker, exports):
    """`exports` has the breaker open, and then closed."""
    exported, switched = {}, {}
    for status, content in enumerate(exports):
        with imported(program, folder / f"export-{status}", content, "--areas", 1) as federation:
            [area] = areas(federation)
            assert not [each for each in area["cautions"] if each["level"] == "alarm"]
            exported[status] = powers(area)
            changes = f"{HEADER}switch,{breaker},status,{1 - status}\n"
            switched[1 - status] = powers(studied(federation.replicas[0], changes=changes))
    names = exported[1]  # The other may have a converter as a further unit.
    assert any(exported[0][name] != pytest.approx(exported[1][name], abs=1) for name in names)
    for status in exported:
        assert_alike(*({name: each[status][name] for name in names} for each in (switched, exported)))
