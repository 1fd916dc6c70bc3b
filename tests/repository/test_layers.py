"""The folders of src depend on each other only as docs/internals/architecture.md says."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
FOLDERS = sorted(path.name for path in (ROOT / "src").iterdir())
WITHOUT_IO = ("solver", "ledger", "round")


def allowed():
    rows = re.findall(r"^\| `(\w+)` \|[^|]*\|([^|\n]*)\|$", (ROOT / "docs/internals/architecture.md").read_text(), re.M)
    return {folder: set(re.findall(r"`(\w+)`", uses)) for folder, uses in rows if folder in FOLDERS}


def sources(folder):
    return sorted((ROOT / "src" / folder).rglob("*.[ch]pp"))


def test_every_folder_has_a_row():
    assert sorted(allowed()) == FOLDERS


def test_folders_include_only_what_their_row_allows():
    table = allowed()
    stray = [
        (str(path.relative_to(ROOT)), used)
        for folder in FOLDERS
        for path in sources(folder)
        for used in re.findall(r'^#include "(\w+)/', path.read_text(), re.M)
        if used not in table[folder] | {folder, "proto"}
    ]
    assert stray == []


def test_the_api_knows_only_the_solvers_results():
    solving = re.compile(r'^#include "solver/(?!results/)', re.M)
    assert [str(path) for path in sources("api") if solving.search(path.read_text())] == []


def test_the_solvers_parts_include_nothing_that_their_row_forbids():
    rows = re.findall(
        r"^\| `solver/(\w+)` \|[^|]*\|([^|\n]*)\|$", (ROOT / "docs/internals/architecture.md").read_text(), re.M
    )
    assert sorted(dict(rows)) == sorted(path.name for path in (ROOT / "src/solver").iterdir() if path.is_dir())
    stray = [
        (str(path.relative_to(ROOT)), used)
        for part, forbidden in rows
        for path in sources(f"solver/{part}")
        for used in re.findall(r'^#include "solver/(\w+)/', path.read_text(), re.M)
        if f"`{used}`" in forbidden
    ]
    assert stray == []


def test_protocol_and_solver_code_has_no_io_clock_or_thread():
    world = re.compile(
        r"#include <(fstream|filesystem|thread|unistd\.h|sys/|boost/asio|openssl/ssl)|_clock::now\(|getenv"
    )
    assert [str(path) for folder in WITHOUT_IO for path in sources(folder) if world.search(path.read_text())] == []
