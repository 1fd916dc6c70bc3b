import pytest
from reading import reader


@pytest.fixture(scope="session")
def read(program, tmp_path_factory):
    with reader(program, tmp_path_factory.mktemp("exports")) as running:
        yield running
