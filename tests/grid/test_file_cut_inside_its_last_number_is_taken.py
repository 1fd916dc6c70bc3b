"""A file that was cut off is never solved as if it were whole."""

import pytest
from open_bugs import promised
from tiny import Line, Network

WHOLE = {
    "contingencies.csv": "id,kind,element\nTower 40,branch,12\n",
    "snapshots/1.csv": "table,element,field,value\nbus,2,pd,150\n",
}


@pytest.mark.parametrize("name", WHOLE)
def test_a_studys_file_that_has_lost_its_last_digit_is_refused(program, tmp_path, name):
    study = Network(lines=[Line(x=1)] * 12).write(tmp_path / "study")
    (study / name).write_text(WHOLE[name])
    program.succeed("check", study)

    (study / name).write_text(WHOLE[name][:-2])
    result = program.run("split", study, tmp_path / "federation")
    promised(result.returncode != 0, result.stdout + result.stderr)
