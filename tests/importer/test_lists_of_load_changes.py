"""A `.con` list that has many moves, or that changes a bus with a load behind an open breaker."""

import pytest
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


@pytest.mark.parametrize("status", [trigger(1), control(0)])
@pytest.mark.parametrize(
    ("statement", "expected_mw"),
    [
        ("MOVE 70 MW LOAD FROM BUS 3 TO BUS 2", 170),
        ("MOVE 70 MW LOAD FROM BUS 2 TO BUS 3", 30),
        ("MOVE 100 PERCENT LOAD FROM BUS 3 TO BUS 2", 170),
        ("MOVE 40 PERCENT LOAD FROM BUS 2 TO BUS 3", 60),
        ("INCREASE BUS 2 LOAD BY 70 MW", 170),
        ("SET BUS 2 LOAD TO 70 MW", 70),
    ],
)
def test_a_load_behind_an_open_breaker_bears_no_part(program, tmp_path, status, statement, expected_mw):
    loads = network(load=["ibus=2 pl=100", f"ibus=2 loadid='2' pl=100 stat={status}", "ibus=3 pl=70"])
    mw, _ = drawn_after(program, tmp_path, FEEDERS | loads | BAY, statement)
    assert mw == pytest.approx(expected_mw, abs=0.1)


def test_an_idle_load_receives_where_the_only_running_one_is_cut_off(program, tmp_path):
    loads = network(load=["ibus=2 pl=100 stat=0", "ibus=2 loadid='2' pl=100", "ibus=3 pl=70"])
    mw, _ = drawn_after(program, tmp_path, FEEDERS | loads | BAY, "MOVE 70 MW LOAD FROM BUS 3 TO BUS 2")
    assert mw == pytest.approx(70, abs=0.1)


def test_a_unit_behind_an_open_breaker_bears_no_part(program, tmp_path):
    case = FEEDERS | network(load=["ibus=2 pl=100", "ibus=2 loadid='2' stat=0"]) | BAY
    units = network(generator=["ibus=2 machid='1' pg=20 pt=0 pb=0", "ibus=2 machid='2' pg=20 pt=100 pb=0"])
    terminals = network(subterm=[f"ibus=2 inode={node} type='M' eqid='{node}'" for node in "12"])
    case |= {table: case[table] + rows for table, rows in (units | terminals).items()}
    mw, _ = drawn_after(program, tmp_path, case, "INCREASE BUS 2 GENERATION BY 30 MW")
    assert mw == pytest.approx(50, abs=0.1)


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
