"""The last release's program, for tests of what it has stored."""

import pytest
from upgrading import LAST_RELEASE, require_last_release

from harness.federation import Program


@pytest.fixture
def released():
    require_last_release()
    return Program(LAST_RELEASE)
