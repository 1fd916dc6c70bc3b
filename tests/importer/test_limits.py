"""The ratings that a file states are the limits that are judged."""

from math import inf, sqrt

import pytest
import raw_records
from assessing import after_outages, assessed_with, violated
from raw_records import PLAIN, changed, raw
from sample_networks import FEEDERS, IIDM, iidm


def test_the_named_rating_holds_though_the_first_is_higher(program, tmp_path):
    case = changed(FEEDERS, "acline", "rate1=200 rate2=90", 0)
    case["acline"].append(raw_records.record("ibus=1 jbus=2 ckt='2' xpu=0.05"))
    area = assessed_with(program, tmp_path, case, "OPEN LINE FROM BUS 1 TO BUS 2 CKT 2", "--outage-rating", 2)
    assert "L-1-2-1" in violated(area), "the overload is not listed"


def test_a_winding_that_feeds_an_outsider_keeps_its_rating(read):
    case = changed(changed(PLAIN, "bus", "area=2"), "transformer", "wdg3rate1=50", 0)
    model = read(raw_records.raw(case), own=True, area=1)
    assert model.limits("T-3-4-5-1 winding 3", "tie"), "it has no limit"


def test_a_permanent_limit_holds_beside_one_without_a_duration(read):
    limits = '<currentLimits1 permanentLimit="350"><temporaryLimit name="IST" value="600"/></currentLimits1>'
    permanent = [float(row["value"]) for row in read(iidm(in_line=limits)).rows("limit") if row["duration_s"] == "inf"]
    assert min(permanent) == 350, f"the permanent limits are {permanent}"


def test_an_outage_rating_holds_though_it_is_the_lower(program, tmp_path):
    base, _ = after_outages(program, tmp_path, ["OPEN LINE FROM BUS 1 TO BUS 3 CKT 1"], "--outage-rating", 2)
    assert [(each["name"], each["limit"]) for each in base["violations"]] == [
        ("L-1-3-2", pytest.approx(80e3 / 230 / sqrt(3)))
    ] * 2


def test_a_winding_that_is_rated_only_abroad_is_judged_at_home(read):
    case = changed(changed(PLAIN, "bus", "area=2"), "transformer", "wdg3rate1=50", row=0)
    model, name = read(raw(case).replace(b"0,100,35", b"0,100,35,1"), own=True, area=1), "T-3-4-5-1 winding 3"
    kv = float(model.row("bus", "T-3-4-5-1 star")["base_kv"])
    assert model.limits(name, "tie") == {(end, "A", inf): pytest.approx(50e3 / kv / sqrt(3)) for end in ("from", "to")}


def test_a_temporary_limit_without_a_duration_leaves_the_permanent_one(read):
    assert read(IIDM.encode()).limits("North") == {("from", "A", inf): 350}


@pytest.mark.parametrize(("vs", "is_overloaded"), [(0.94, True), (1.07, False)])
def test_a_lower_outage_rating_is_a_current_and_spares_the_base_case(program, tmp_path, vs, is_overloaded):
    case = changed(changed(FEEDERS, "generator", f"vs={vs}"), "load", f"pl={87 if is_overloaded else 93} ql=0", 0)
    case = changed(case, "acline", "xpu=0.02 rate1=100 rate2=90", 0)
    case["acline"].append(raw_records.record("ibus=1 jbus=2 ckt='2' xpu=0.02 rate1=100 rate2=10"))
    area = assessed_with(program, tmp_path, case, "OPEN LINE FROM BUS 1 TO BUS 2 CKT 2", "--outage-rating", 2)
    assert [(row["name"], row["allowed_s"]) for row in area["violations"]] == [("L-1-2-1", 0)] * 2 * is_overloaded
