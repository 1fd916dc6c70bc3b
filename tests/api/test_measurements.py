"""Solutions against measurements. Solution 1 is the truth, which meters read with errors of about a percent."""

import random
import re

import pytest
from pytest import approx
from ring import RING, folder_of, publish_load
from steps import publish
from test_console import browser, see, text  # noqa: F401
from test_named_models import TWO_STATIONS

import tieline
from harness.federation import now, split
from harness.replica import wait_until

LOAD = re.compile(rb"^(bus,\d+,pd,)(\S+)$", re.M)
WRONG = {3: ("area-1", 1.1), 4: ("area-3", 0.9), 5: ("area-2", 0.8)}
"""By snapshot, the center whose loads are scaled."""


def with_measurements(file, area):
    error = random.Random(area["center"]).gauss
    rows = [f"branch,{tie['element']},p_measured,{tie['p_mw'] * error(1, 0.01)}" for tie in area["ties"]]
    rows += [f"branch,{tie['element']},q_measured,{tie['q_mvar'] * error(1, 0.01)}" for tie in area["ties"]]
    rows += [f"bus,{bus['bus']},vm_measured,{(bus['vm_pu'] or 0) * error(1, 0.002)}" for bus in area["buses"][:10]]
    return file.replace(b"end,,,", "\n".join([*rows, "end,,,"]).encode())


def scaled(file, factor):
    return LOAD.sub(lambda row: row[1] + str(factor * float(row[2])).encode(), file)


@pytest.fixture(scope="module", params=["shared", "reference"])
def federation(program, study, tmp_path_factory, request):
    with split(
        program, study, tmp_path_factory.mktemp("fit"), "--replicas", 1, "--slack", request.param
    ).running() as run:
        files = run.snapshot_files(1)
        files = {area["center"]: with_measurements(files[area["center"]], area) for area in publish(run, 1).areas}
        run.publish(2, files)
        for snapshot, (center, factor) in WRONG.items():
            assert run.publish(snapshot, files | {center: scaled(files[center], factor)}).solution
        yield run


def areas(federation, snapshot):
    return {each.center: each.get(f"/v1/solutions/{snapshot}/area") for each in federation.replicas}


def test_true_data_fit_and_measurements_change_no_result(federation):
    for plain, measured in zip(areas(federation, 1).values(), areas(federation, 2).values(), strict=True):
        assert (plain["fit"]["status"], plain["measurements"]) == ("unchecked", [])
        assert (measured["fit"]["status"], measured["fit"]["warning"]) == ("fits", None)
        assert len(measured["measurements"]) == 2 * len(plain["ties"]) + 10
        assert [bus["vm_pu"] for bus in measured["buses"]] == approx([bus["vm_pu"] for bus in plain["buses"]], abs=1e-5)


@pytest.mark.parametrize("snapshot", WRONG)
def test_only_the_center_with_wrong_loads_is_told_that_its_data_do_not_add_up(federation, snapshot):
    center, factor = WRONG[snapshot]
    fits = {name: area["fit"] for name, area in areas(federation, snapshot).items()}
    assert [name for name, fit in fits.items() if fit["status"] == "unbalanced"] == [center]
    load_mw = sum(float(value) for _, value in LOAD.findall(federation.snapshot_files(1)[center]))
    assert fits[center]["imbalance_mw"] == approx((1 - factor) * load_mw, rel=0.1)


def test_every_view_warns(program, federation, browser):  # noqa: F811
    replica, neighbour = federation.centers["area-2"][0], federation.centers["area-1"][0]
    assert re.search(r"DATA DO NOT FIT: .* MW more .* too little load", program.succeed("show", folder_of(federation)))
    watched = program.succeed("watch", folder_of(federation), "--from-start", "--count", 5).splitlines()
    assert ["DO NOT FIT" in watched[index] for index in (1, 4)] == [False, True]
    with tieline.Client.from_folder(folder_of(federation), "read") as client:
        assert client.area().fit == client.alarms().summary.fit
        assert client.area().fit.status == "unbalanced"
        assert not client.area().measurements["fits"][0]
    wait_until(lambda: b"\ntieline_own_data_unbalanced 1" in replica.succeed("GET", "/metrics").body, "a metric warns")
    browser.get(f"{replica.url}/#token={replica.token}")
    see(browser, "#alarms", "DATA DO NOT FIT: this center's loads and outputs would export")
    assert " NO " in text(browser, "#measurements tbody tr")
    browser.get(f"{neighbour.url}/#token={neighbour.token}")
    see(browser, "#alarms", "This center's loads and outputs add up")


def test_split_gives_each_end_of_a_tie_to_its_center(program, tmp_path):
    study = RING.write(tmp_path / "study")
    rows = "branch,2,p_measured,50\nbranch,2,p_to_measured,-49\nbranch,4,p_to_measured,-70\nbus,2,vm_measured,1\n"
    (study / "snapshots/1.csv").write_text("table,element,field,value\n" + rows)
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as run:
        first, second = publish(run, 1).areas
    told = [
        [(row["element"], row["measured"], round(row["solved"])) for row in each["measurements"]]
        for each in (first, second)
    ]
    assert told == [[(2, 1, 1), (2, 50, 50)], [(4, -70, -50), (2, -49, -50)]]
    assert [(each["fit"]["status"], each["fit"]["imbalance_mw"]) for each in (first, second)] == [
        ("fits", None),
        ("differs", None),
    ]


def test_named_equipment_is_measured_at_its_own_nodes(program, tmp_path):
    (tmp_path / "case.csv").write_text(TWO_STATIONS.replace("South line,400", "T3 low,400"))
    with split(program, tmp_path / "case.csv", tmp_path / "federation", "--replicas", 1).running() as run:
        files = run.snapshot_files(1)
        run.publish(
            2, {area["center"]: with_measurements(files[area["center"]], area) for area in publish(run, 1).areas}
        )
        assert {area["fit"]["status"] for area in areas(run, 2).values()} == {"fits"}


def test_a_flow_on_a_branch_that_the_snapshot_has_open_does_not_fit(start):
    run = start(RING, "--replicas", 1)
    publish_load(run, 1, 100, "branch,2,status,0\nbranch,2,p_measured,-50\nbranch,3,p_measured,-50\n")
    fit = areas(run, 1)["area-2"]["fit"]
    assert (fit["status"], fit["differing"], fit["imbalance_mw"]) == ("differs", 2, approx(0, abs=0.1))


def test_submit_warns_and_refuses_what_cannot_be_a_measurement(program, start, tmp_path):
    run, file = start(RING, "--replicas", 1), tmp_path / "1.csv"

    def submit(rows):
        file.write_text(f"table,element,field,value\nbus,3,pd,80\nbus,3,qd,0\n{rows}\nend,,,\n")
        return program.run("submit", folder_of(run), 1, file, "--measured-at", now(), "--wait", 60)

    for row, cause in {"bus,3,vm_measured,402": "between 0 and 2 pu", "branch,2,p_to_measured,1": "is a tie"}.items():
        result = submit(row)
        assert (result.returncode, "1.csv, line 4" in result.stderr, cause in result.stderr) == (2, True, True)
    run.replicas[0].submit(1, now(), run.snapshot_files(1)["area-1"])
    result = submit("branch,2,p_measured,-50\nbranch,3,P_MEASURED,-50")
    assert (result.returncode, "would export 20 MW more" in result.stderr) == (0, True)
