"""The Debian package and the bundle, unpacked outside the checkout."""

import platform
import shutil
import subprocess
import sys

import pytest
from upgrading import (
    LAST_RELEASE,
    ROOT,
    await_program,
    install_everywhere,
    publish,
    require_last_release,
    running_program,
)

from harness.federation import Federation, Program, split


def run(*words, **options):
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


@pytest.fixture(scope="module")
def root(program, tmp_path_factory):
    settings = program.path.parents[1] / "CPackConfig.cmake"
    if not shutil.which("dpkg-shlibdeps") or not settings.exists():
        pytest.skip("the package is made from a build folder, with Debian's tools")
    folder = tmp_path_factory.mktemp("package")
    run("cpack", "--config", settings, "-B", folder)
    run("dpkg-deb", "--extract", *folder.glob("tieline_*.deb"), folder / "root")
    return folder / "root"


def test_the_demo_and_the_python_example_run_from_it(root, tmp_path):
    program = Program(root / "usr/bin/tieline")
    sizes = "--areas 2 --buses 120 --ties 5 --contingencies 20 --snapshots 1"
    said = run(program.path, "demo", "--folder", "demo", *sizes.split(), cwd=tmp_path)
    assert "20 of 20" in said
    assert "/#token=" in said
    client = root / "usr/share/tieline/python"
    offline = "--no-index", "--no-deps", "--no-build-isolation"
    run(sys.executable, "-m", "pip", "install", *offline, "--target", tmp_path / "site", client)
    with Federation(program, tmp_path / "demo/federation").running() as federation:
        example = client / "examples/publish.py"
        said = run(sys.executable, example, federation.folder, cwd=tmp_path, env={"PYTHONPATH": "site"})
    assert "Snapshot 2 is published" in said


@pytest.fixture
def deb(root):
    return root / "usr"


@pytest.fixture
def bundle(program, tmp_path):
    if not shutil.which("patchelf"):
        pytest.skip("the bundle is made with patchelf")
    run(ROOT / "scripts/package", program.path, tmp_path)
    return tmp_path / f"tieline-{program.succeed('--version').strip()}-linux-{platform.machine()}"


@pytest.mark.parametrize("form", ["deb", "bundle"])
def test_it_upgrades_the_last_release_one_replica_at_a_time(form, request, study, tmp_path):
    require_last_release()
    prefix = request.getfixturevalue(form)
    program = Program(prefix / "bin/tieline")
    with split(Program(LAST_RELEASE), study, tmp_path / "federation").running() as federation:
        install_everywhere(federation, program)
        (previous,) = {running_program(each) for each in federation.replicas}
        assert previous.is_relative_to(prefix / "lib")
        assert (f"=> {prefix}" in run("ldd", previous)) == (form == "bundle")
        publish(federation, 1)
        await_program(federation.replicas, program)
        publish(federation, 2)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="this system has no systemd")
def test_systemd_finds_no_fault_with_the_unit(root, tmp_path):
    unit = (root / "usr/lib/systemd/system/tieline@.service").read_text()
    assert "ExecStart=tieline " in unit
    instance = tmp_path / "tieline@north.service"
    instance.write_text(unit.replace("ExecStart=", f"ExecStart={root}/usr/bin/"))
    verdict = subprocess.run(["systemd-analyze", "verify", instance], capture_output=True, text=True, check=True)
    assert instance.name not in verdict.stderr
