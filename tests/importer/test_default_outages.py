"""The outages of a file that comes without a list."""

import raw_case
from cgmes_case import Case, valley
from founding import founded, own_flows, submitted
from sample_networks import replaced


def test_no_fault_is_traced_in_a_file_without_switches(read):
    outages = read(valley()).outage_ids()
    assert outages == {"Upper", "Lower", "Dam"}, f"the outages are {outages}"


def test_no_fault_is_traced_through_a_disconnected_line(read):
    case = Case().place("Peak").place("Glen")
    for line in ("Upper", "Lower"):
        for busbar in ("Peak", "Glen"):
            case.place(line + busbar, beside=busbar, busbar=False).switch(f"{line}-{busbar}", line + busbar, busbar)
        case.line(line, f"{line}Peak", f"{line}Glen")
    model = read(case.line("Spare", "UpperPeak", "LowerGlen").disconnect("Spare-1", "Spare-2"))
    row = f"Upper to breakers,branch,{model.row('branch', 'Lower')['number']}"
    assert row not in model.outages.splitlines(), "a fault on one line takes the other"


def test_no_fault_is_traced_through_a_network_without_breakers(read):
    assert read(valley(), faults=["busbar"]).outage_ids() == {"Upper", "Lower", "Dam", "Peak", "Glen"}
    case = valley().place("Mill").line("East", "Peak", "Mill").line("West", "Mill", "Glen")
    model = read(case.place("Bay", beside="Glen").switch("Coupler", "Glen", "Bay"))
    assert model.outage_ids() == {"Upper", "Lower", "Dam", "East", "West"} and model.lists("not traced", "East")


def test_an_outage_named_after_a_transformer_takes_all_its_windings(program, tmp_path):
    """Only its third winding is in the east."""
    winding = "1.0,0,0,0,0,0,0,0,1.1,0.9,1.1,0.9,33,0,0,0,0\n"
    bank = f"1,2,3,'1 ',1,1,1,0,0,2,'BANK',1,1,1.0\n0,0.1,100,0,0.1,100,0,0.1,100,1.0,0\n{winding * 3}"
    (file := tmp_path / "case.raw").write_text(replaced(raw_case.raw(33), "3,4,0,'1 '", f"{bank}3,4,0,'1 '"))
    with founded(program, tmp_path, {"west": file, "east": file}, by_area=True) as centers:
        for _, watcher in centers.values():
            submitted(watcher.take("1.raw", file.read_bytes()))
        assert own_flows(centers, 1)["T-1-2-3-1 winding 1"][0] > 1
        lists = [replica.get("/v1/solutions/1/area")["contingencies"] for replica, _ in centers.values()]
        keys = [outage["key"] for outages in lists for outage in outages if outage["id"] == "T-1-2-3-1"]
        states = [centers["west"][0].get(f"/v1/solutions/1/area?contingency={key}") for key in keys]
    flows = [each["p_from_mw"] for state in states for each in state["branches"] if "winding" in each["name"]]
    assert flows
    assert not any(flows), f"its western windings carry {flows} MW"
