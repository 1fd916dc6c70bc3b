"""Small networks for tests that edit their exports."""

import io
import re
import subprocess
import zipfile
from pathlib import Path

from harness.replica import PATIENCE_S


def write_feeders(program, folder):
    script = Path(__file__).with_name("write_feeders.py")
    subprocess.run([program.importers_python, script, folder], check=True, timeout=PATIENCE_S)
    return folder


def edited(file, profiles, *replacements):
    """An archive of these profiles. Each pattern must be found in one of them."""
    with zipfile.ZipFile(file) as source:
        texts = {name: source.read(name).decode() for name in source.namelist() if name[:-4].endswith(profiles)}
    for pattern, replacement in replacements:
        assert any(re.search(pattern, text) for text in texts.values()), pattern
        texts = {name: re.sub(pattern, replacement, text) for name, text in texts.items()}
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        for name, text in texts.items():
            archive.writestr(name, text)
    return buffer.getvalue()
