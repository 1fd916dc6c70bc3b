"""UCTE-DEF's columns that PowSyBl changes or passes over."""

import pytest

SHIFTER, COUPLER = "BHILL_11 BHILL_12 1", "BTOWN_11 BTOWN_12 1"


def ucte(mvar=0, low=-50, high=50):
    def node(code, label, kind, *numbers):
        return f"{code} {label:12} 0 {kind} 400.00" + "".join(f" {number:7.1f}" for number in numbers)

    lines = [
        *("##C 2007.05.01", "##N", "##ZBE"),
        node("BHILL_11", "Hilltop", 3, 0, 0, -300, 0, 0, -900, 900, -900),
        node("BHILL_12", "", 0, 0, 0, 0, 0),
        node("BTOWN_11", "", 2, 0, 0, -100, -mvar, 0, -200, -low, -high),
        node("BTOWN_12", "", 0, 400, 0, 0, 0),
        "##L",
        "BHILL_12 BTOWN_11 1 0 0.0000 40.000 0.000000   2000 North line",
        f"{COUPLER} 2 0.0000 0.0000 0.000000    500 Coupler",
        "##T",
        f"{SHIFTER} 0 400.0 400.0 500.0 0.0000 40.000 0.000000 0.0000   2000 Shifter",
        "##R",
        f"{SHIFTER} {'':18}  0.50 90.00 30   0  -100 SYMM",
    ]
    return "\n".join([*lines, ""]).encode()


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
