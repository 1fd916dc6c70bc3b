"""What Tieline does not model is refused in RAWX, as in RAW."""

import json

import pytest


def table(fields, *rows):
    return {"fields": fields.split(), "data": list(rows)}


NETWORK = {
    "caseid": {"fields": ["ic", "sbase", "rev"], "data": [0, 100.0, 35]},
    "bus": table("ibus name baskv ide area", [1, "A", 230.0, 3, 1], [2, "B", 230.0, 1, 1]),
    "load": table("ibus loadid stat pl ql", [2, "1", 1, 150.0, 10.0]),
    "generator": table("ibus machid pg qt qb vs stat pt pb", [1, "1", 150.0, 300.0, -300.0, 1.02, 1, 600.0, 0.0]),
    "acline": table("ibus jbus ckt rpu xpu stat bp", [1, 2, "1", 0.0, 0.05, 1, 0]),
}
NOT_MODELLED = {
    "induction": {"indmach": table("ibus imid stat mbase ratekv pcode pset", [2, "1", 1, 100.0, 230.0, 2, 80.0])},
    "FACTS": {"facts": table("name ibus jbus mode pdes qdes vset shmx", ["F", 1, 2, 1, 80.0, 0.0, 1.0, 50.0])},
    "bypassed": {"acline": table("ibus jbus ckt rpu xpu stat bp", [1, 2, "1", 0.0, 0.05, 1, 1])},
}


@pytest.mark.parametrize("cause", NOT_MODELLED)
def test_equipment_that_is_not_modelled_is_refused(program, tmp_path, cause):
    (file := tmp_path / "case.rawx").write_text(json.dumps({"network": NETWORK | NOT_MODELLED[cause]}))
    result = program.run("import", file, tmp_path / "study")
    assert result.returncode != 0, "the file is imported without it"
    assert cause in result.stderr.replace(str(file), "")
