"""Frees the disk that each test has used. All tests together write 13 GB, and pytest would keep three runs of that."""

import shutil

import pytest

FAILED = pytest.StashKey[bool]()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    if (yield).get_result().failed:
        item.stash[FAILED] = True


@pytest.fixture(autouse=True)
def scratch_is_emptied(request, tmp_path_factory):
    """Fixtures that several tests share are set up before this one, and a test's own are torn down before it.

    A failed test keeps its files. The folders themselves stay, so that no later test gets the same path.
    """
    base = tmp_path_factory.getbasetemp()
    shared = set(base.iterdir())
    yield
    if not request.node.stash.get(FAILED, False):
        for folder in set(base.iterdir()) - shared:
            if folder.is_dir() and not folder.is_symlink():
                shutil.rmtree(folder, ignore_errors=True)
                folder.mkdir(exist_ok=True)
