"""Nothing in a file passes by default. See `changed_attributes.py`, and for RAW `test_raw_fields.py`."""

import subprocess
from pathlib import Path

import pytest


@pytest.mark.parametrize("form", ["cgmes2", "cgmes3", "iidm", "ucte", "pandapower"])
def test_each_attribute_changes_the_model_or_is_named_or_is_harmless(program, tmp_path, form):
    command = [program.importers_python, Path(__file__).with_name("changed_attributes.py"), form, tmp_path]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr
