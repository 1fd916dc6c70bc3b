"""Controls, ratings and outages mean in the model what they mean in the file."""

import raw_case
from feeders import edited, write_feeders
from founding import founded, own_flows, submitted
from importing import areas, published


def imported_area(program, folder, name, content):
    """What the importer says, and the base case."""
    (folder / name).write_bytes(content)
    said = program.succeed("import", folder / name, folder / f"study-{name}")
    with published(program, folder / f"study-{name}", "--areas", 1, "--settle") as federation:
        return said, areas(federation)[0]


def regulating_taps(area):
    return [device["name"] for device in area["devices"] if device["kind"] == "tap"]


def replaced(text, old, new):
    assert text.count(old) == 1
    return text.replace(old, new)


def test_a_cgmes_tap_on_manual_does_not_regulate(program, tmp_path):
    file, profiles = write_feeders(program, tmp_path) / "tapped.zip", ("EQ", "TP", "SSH")
    manual = edited(file, profiles, (r"(?<=<cim:TapChanger.controlEnabled>)true", "false"))
    assert regulating_taps(imported_area(program, tmp_path, "automatic.zip", edited(file, profiles))[1])
    taps = regulating_taps(imported_area(program, tmp_path, "manual.zip", manual)[1])
    assert not taps, f"{taps} regulate"


def test_a_raw_tap_regulates_a_bus_on_its_own_side(program, tmp_path):
    def taps(cont):
        text = replaced(raw_case.raw(33), "1.05,0,0,500,0,0,0,0,", f"1.05,0,0,500,0,0,1,{cont},")
        return regulating_taps(imported_area(program, tmp_path, f"cont{cont}.raw", text.encode())[1])

    assert taps(4)
    assert taps(-3), "the tap does not regulate"


def test_a_switching_device_has_its_rating_set(program, tmp_path):
    last_unit = "200,0,0,1,1.0\r\n0 / END OF DATA\r\n"
    text = replaced(raw_case.raw(36), last_unit, f"{last_unit}'SMALL',1{',0' * 11}\r\n")
    text = replaced(text, "0.0001,' '", "0.0001,'SMALL'")
    said, area = imported_area(program, tmp_path, "case.raw", text.encode())
    overloaded = {violation["name"] for violation in area["violations"]}
    assert "L-2-3-@1" in overloaded or "2-3-@1" in said, "its overload is not listed, and nothing names it"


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
