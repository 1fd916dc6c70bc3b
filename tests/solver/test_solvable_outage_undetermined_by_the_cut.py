"""No result depends on where the borders are."""

from verdicts import OUTAGE, check_repeatedly, is_solved_at, public_case

SPAN_PU = (0.946, 1.106)
"""By plain Newton, and by Tieline where no series capacitor is a tie."""


def test_the_loss_of_a_line_is_solved_with_series_capacitors_as_ties(program, tmp_path):
    case = public_case("case3120sp", "case3120sp-capacitors")
    check_repeatedly(program, case, [("branch", 197)], tmp_path, lambda each: is_solved_at(each, OUTAGE, SPAN_PU))
