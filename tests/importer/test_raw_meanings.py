"""Records of RAW, and the rules that name them, keep their meaning."""

import raw_case
from open_bugs import promised
from raw_ring import Ring

OWN_AREA = "SUBSYSTEM 'A'\nAREA 1\nEND\n"


def ring_with(old, new):
    text = Ring().raw()
    assert text.count(old) == 1
    return text.replace(old, new)


def each_branch(folder, subsystems):
    (folder / "list.sub").write_text(subsystems + "END\n")
    (folder / "list.con").write_text("SINGLE BRANCH IN SUBSYSTEM 'A'\nEND\n")
    return str(folder / "list.con")


def test_a_phase_shifter_holds_megawatts(read):
    controls = read(Ring().raw()).row("tap", "T-1-2-P phase")["controls"]
    promised(controls == "power", f"it controls the {controls}")


def test_a_rule_covers_a_transformer_with_the_circuit_of_a_line(read, tmp_path):
    rule = each_branch(tmp_path, OWN_AREA)
    apart, alike = read(Ring().raw(), outages=rule), read(ring_with(b"1,2,0,'P'", b"1,2,0,'1'"), outages=rule)
    promised(len(alike.outage_ids()) == len(apart.outage_ids()) or "T-1-2-1" in alike.said, "an outage is missing")


def test_the_swing_bus_stays_the_reference_with_a_step_up_transformer(read):
    unit = b"1,'1',100,0,300,-300,1.02,0,100,0,1,0,0"
    promised(read(ring_with(unit, unit + b".15")).row("bus", "B1")["reference"] == "1", "the reference has moved")


def test_names_of_revision_34_have_no_leading_blank(read):
    names = [row["name"] for row in read(raw_case.raw(34).replace("1,3,'B '", "1,3,' B'").encode()).rows("branch")]
    promised("L-1-3-B" in names, f"the names are {names}")


def test_a_tap_that_is_off_needs_no_range(read):
    model = read(ring_with(b"0,0,1.1,0.9,1.1,0.9,33", b"-1,0,0,0,1.1,0.9,33"))
    promised(model.text, model.said)


def test_a_subsystem_may_have_participation_factors(read, tmp_path):
    rule = each_branch(tmp_path, OWN_AREA + "SUBSYSTEM 'EXPORT'\nBUS 1\nPARTICIPATE\nBUS 1 100\nEND\nEND\n")
    model = read(Ring().raw(), outages=rule)
    promised(model.text, model.said)


def test_a_tie_of_no_impedance_carries_an_outsiders_load(read):
    """A solved case has one voltage at both its ends."""
    ring = Ring(swing_deg=5, outsider_deg=0)
    ring.loads["5,'1'"] = 40
    model = read(ring.raw().replace(b"2,5,'1',0.005,0.05,0.02", b"2,5,'1',0,0.0001,0"), own=True, area=1)
    promised(float(model.row("tie", "L-2-5-1")["p_mw"]) or "L-2-5-1" in model.said, "it carries nothing")
