"""UCTE-DEF's columns that PowSyBl changes or passes over."""

import pytest
from sample_networks import COUPLER, SHIFTER, ucte


@pytest.mark.parametrize(("mvar", "low", "high", "regulates"), [(20, 20, 20, 1), (0, 0, 0, 1), (80, -50, 50, 1)])
def test_reactive_limits_are_as_stated(read, mvar, low, high, regulates):
    found = read(ucte(mvar, low, high)).numbers("gen", "BTOWN_11_generator", "qmin_mvar", "qmax_mvar", "regulates")
    assert found == [low, high, regulates]


def test_a_phase_shifter_holds_its_target(read):
    assert read(ucte()).numbers("tap", f"{SHIFTER} phase", "regulates", "low", "high") == [1, 100, 100]


def test_the_limit_of_a_coupler_is_kept(read):
    assert list(read(ucte()).limits(COUPLER).values()) == [500]


def test_names_are_labels(read):
    model = read(ucte())
    places = ("bus", "BHILL_11"), ("branch", "BHILL_12 BTOWN_11 1"), ("switch", COUPLER), ("branch", SHIFTER)
    assert [model.row(*place)["label"] for place in places] == ["Hilltop", "North line", "Coupler", "Shifter"]


def test_a_last_record_needs_no_line_end_if_it_is_whole(read):
    assert read(ucte().rstrip()).text == read(ucte()).text is not None
    assert read(ucte().rstrip()[:-1]).refuses("cut off")


@pytest.mark.parametrize(("encoding", "label"), [("utf-8", "Liège "), ("utf-8", "Liège  "), ("latin-1", "Liège  ")])
def test_a_name_may_have_accents_and_be_padded_in_bytes_or_letters(read, encoding, label):
    model = read(ucte().replace(b"Hilltop", label.encode(encoding)))
    assert model.row("bus", "BHILL_11")["label"] == "Liège"


def test_a_line_between_x_nodes_is_left_out_if_it_is_idle(read):
    def with_line(status):
        nodes = "".join(f"XPOIN{k}11              0 0            0.0     0.0     0.0     0.0\n" for k in "12")
        line = f"XPOIN111 XPOIN211 1 {status} 0.0000 40.000 0.000000   2000\n"
        return ucte().replace(b"##L\n", f"##ZXX\n{nodes}##L\n{line}".encode())

    assert read(with_line(9)).lists("two X-nodes", "XPOIN111") and read(with_line(0)).refuses("two X-nodes", "XPOIN111")
