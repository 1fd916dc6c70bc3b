"""Rows of a named model that are mistyped, or no rows at all."""

import json
import re
from pathlib import Path

import pytest
from deployment import Installed
from named_networks import VALLEY, write_study


@pytest.mark.parametrize("remark", ["comment", "label"])
@pytest.mark.parametrize(("row", "is_refused"), [("1,250,,", False), ("1,250,,40", True), ("40,1,250,1", True)])
def test_a_thousands_comma_never_moves_a_number_into_the_remarks(program, tmp_path, remark, row, is_refused):
    loads = f"name,bus,p_mw,q_mvar,p_current,{remark}; Town,Vale,{row}"
    study = write_study(tmp_path / "study", VALLEY | {"load": loads}, "North,branch,North")
    result = program.run("split", study, tmp_path / "federation")
    assert (result.returncode, "could be one number" in result.stderr) == (2 * is_refused, is_refused)


def test_millions_of_short_rows_take_little_memory(program, solve_named):
    federation = solve_named(VALLEY, "North,branch,North").federation
    admin = Installed(program, federation.folder / "centers/area-1/replica-0.toml")
    model = (admin.folder / "model.csv").read_text().replace("[tie]", "x\n" * 4_000_000 + "[tie]")

    def peak_bytes():
        return 1024 * int(
            re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{federation.replicas[0].pid}/status").read_text())[1]
        )

    before = peak_bytes()
    assert admin.call(*admin.post_model(model)).status == 400
    assert peak_bytes() - before < 15 * len(json.dumps(model))
