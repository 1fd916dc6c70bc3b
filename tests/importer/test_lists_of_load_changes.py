"""A `.con` list that has many moves, or that changes a bus with a load behind an open breaker."""

import pytest
from open_bugs import open_bug, promised
from raw_records import network, raw
from test_lost_in_import import FEEDERS, MOVE
from test_namesakes_and_mixed_loads import control, drawn_after, trigger

BAY = network(
    sub=["isub=1 name='VALE'"],
    subnode=["inode=1 ibus=2", "inode=2 ibus=2"],
    subswd=["inode=1 jnode=2 type=2 stat=0"],
    subterm=[
        "ibus=2 inode=1 type='B' jbus=1 eqid='1'",
        "ibus=2 inode=1 type='L' eqid='1'",
        "ibus=2 inode=2 type='L' eqid='2'",
    ],
)
"""The second load of bus 2 is behind an open breaker."""


@pytest.mark.parametrize("status", [trigger(1, bug=open_bug("con-change-counts-a-dark-load")), control(0)])
def test_moved_load_arrives_beside_an_open_bay(program, tmp_path, status):
    loads = network(load=["ibus=2 pl=100", f"ibus=2 loadid='2' pl=100 stat={status}", "ibus=3 pl=70"])
    mw, _ = drawn_after(program, tmp_path, FEEDERS | loads | BAY, "MOVE 70 MW LOAD FROM BUS 3 TO BUS 2")
    promised(mw == pytest.approx(170, abs=0.1), f"{mw - 100:.0f} of 70 MW arrive")


@pytest.mark.parametrize("count", [16, 17, 200])
def test_a_list_may_have_many_moves(program, tmp_path, count):
    (network_file := tmp_path / "case.raw").write_bytes(raw(FEEDERS))
    outages = "".join(f"CONTINGENCY C{number}\n{MOVE}\nEND\n" for number in range(count))
    (listed := tmp_path / "list.con").write_text(f"{outages}END\n")
    result = program.run("import", network_file, tmp_path / "study", "--outages", listed)
    assert result.returncode == 0, result.stderr
    listed.write_text(f"{outages}SINGLE THING\nEND\n")
    refusal = program.run("import", network_file, tmp_path / "other", "--outages", listed)
    assert (refusal.returncode, "SINGLE THING" in refusal.stderr) == (2, True), refusal.stderr
