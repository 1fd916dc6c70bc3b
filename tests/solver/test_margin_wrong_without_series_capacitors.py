"""A margin is that of the first nose in a network of plain lines too, whatever the size of its areas."""

import pytest
from strained_cases import STRAINS, check_margin


@pytest.mark.parametrize("idle_buses", [120, 1600])
@pytest.mark.parametrize("name", STRAINS)
def test_a_margin_is_that_of_the_first_nose(program, tmp_path, name, idle_buses):
    check_margin(program, tmp_path, name, idle_buses)
