"""A `.con` statement moves the load that is there, and all of it arrives."""

import pytest
from importing import flows_in
from open_bugs import open_bug, promised
from raw_records import network, raw
from studying import HEADER, done
from test_files_that_end_at_the_border import first_cycle_mw, with_statement
from test_lost_in_import import FEEDERS
from test_namesakes_and_mixed_loads import control, drawn_after, trigger

MOVE = "MOVE 70 MW LOAD FROM BUS 3 TO BUS 2"


def with_loads(*loads):
    return FEEDERS | network(load=["ibus=2 pl=100", *loads])


@pytest.mark.parametrize("source_mw", [trigger(-1, bug=open_bug("con-moves-load-off-an-infeed")), control(1)])
def test_a_bus_that_feeds_in_has_no_load_to_move(program, tmp_path, source_mw):
    mw, _ = drawn_after(program, tmp_path, with_loads(f"ibus=3 pl={source_mw}"), MOVE)
    promised(mw == pytest.approx(100, abs=1.1), f"the other bus gains {mw - 100:.0f} MW")


@pytest.mark.parametrize(
    "others", [trigger([], bug=open_bug("con-moves-a-removed-load")), control(["ibus=3 loadid='2' pl=0"])]
)
def test_a_load_that_is_removed_is_not_moved(program, tmp_path, others):
    mw, _ = drawn_after(program, tmp_path, with_loads("ibus=3 pl=50", *others), f"REMOVE LOAD 1 FROM BUS 3\n{MOVE}")
    promised(mw == pytest.approx(100, abs=0.1), f"the other bus gains {mw - 100:.0f} MW")


@pytest.mark.parametrize("exported", [trigger(1, bug=open_bug("con-move-ignores-a-studys-switching")), control(0)])
def test_moved_load_arrives_though_a_study_stops_a_load_there(program, tmp_path, exported):
    content = raw(with_loads(f"ibus=2 loadid='2' pl=100 stat={exported}", "ibus=3 pl=70"))
    with with_statement(program, tmp_path, content, MOVE) as centers:
        first_cycle_mw(centers, {"solo": content})
        replica = centers["solo"][0]
        study = done(replica, snapshot=1, changes=HEADER + "load,B2-L2,status,0\n")["study"]
        [outage] = replica.get(path := f"/v1/studies/{study}/area")["contingencies"]
        mw, _ = flows_in([replica.get(f"{path}?contingency={outage['key']}")])["L-1-2-1"]
    promised(mw == pytest.approx(170, abs=0.1), f"{mw - 100:.0f} of 70 MW arrive")
