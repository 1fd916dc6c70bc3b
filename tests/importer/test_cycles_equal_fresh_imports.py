"""Whatever came before an export and whatever restarted, its solution is that of a fresh import."""

import functools
import random
import re
import subprocess

import pytest
from assessing import assessment, loadings, own_files
from cgmes_case import of, packed, valley
from drawn_networks import TwoStations, pandapower_states
from feeders import edited, write_feeders
from founding import founded, own_flows, submitted
from raw_records import LINK, PLAIN, changed, network, raw
from raw_ring import Ring
from sample_networks import FEEDERS, MEMBERS, pair
from solving import solution_of, with_sv

from harness.federation import now

CON = """SINGLE BRANCH IN SUBSYSTEM 'OWN'
SINGLE UNIT IN SUBSYSTEM 'OWN'
CONTINGENCY RUNBACK
 OPEN LINE FROM BUS 3 TO BUS 4
 DECREASE BUS 4 GENERATION BY 30 MW
END
CONTINGENCY SHEDDING
 OPEN LINE FROM BUS 1 TO BUS 2
 DECREASE BUS 2 LOAD BY 20 MW
END
END
"""


def fresh_assessment(program, folder, replica, export, *options):
    """Of the export imported by itself, under the next ID."""
    snapshot, fresh = int(export.stem) + 1, folder / f"fresh-{export.stem}"
    program.succeed("import", export, fresh, "--own", *options)
    files = "--model", fresh / "model.csv", "--contingencies", fresh / "contingencies.csv"
    version = re.search(r"[0-9a-f]{16}", program.succeed("submit", folder / "solo/FED/centers/solo", *files))[0]
    replica.submit(snapshot, now(), (fresh / "snapshots/1.csv").read_bytes(), f"&model_version={version}")
    return assessment(replica, snapshot, must_solve_all=False)


def changes_of(ring, dice):
    def toggle(table, name, value):
        table[name] = 0 if table[name] else value

    return [
        lambda: ring.loads.update({load: dice.randrange(40, 150) for load in ring.loads}),
        lambda: toggle(ring.units, dice.choice(["4,'1'", "4,'2'"]), dice.randrange(40, 90)),
        lambda: ring.units.update({"4,'1'": 0, "4,'2'": 0}),
        lambda: toggle(ring.lines, dice.choice(["1,2,'2'", "2,3,'2'"]), 1),
        lambda: ring.lines.update({f"1,3,'{len(ring.lines)}'": 1}),
        lambda: setattr(ring, "swing", 4 - ring.swing),
        lambda: setattr(ring, "swing_deg", 0 if ring.swing_deg else dice.randrange(1, 30)),
        lambda: setattr(ring, "outsider_deg", round(dice.uniform(-3, 1), 3)),
        lambda: setattr(ring, "ratio", 1 + 0.00625 * dice.randrange(-4, 5)),
        lambda: setattr(ring, "shift_deg", round(dice.choice([-2, -1, 1, 2]) * 2 / 3, 3)),
    ]


@pytest.mark.parametrize(("seed", "by_area", "has_list"), [(1, True, False), (2, False, True), (3, True, True)])
def test_raw_exports(program, tmp_path, seed, by_area, has_list):
    dice, ring = random.Random(seed), Ring()
    (first := tmp_path / "first.raw").write_bytes(ring.raw())
    (tmp_path / "list.con").write_text(CON)
    (tmp_path / "list.sub").write_text("SUBSYSTEM 'OWN'\n AREA 1\nEND\nEND\n")
    options = ["--outages", tmp_path / "list.con"] * has_list
    changes = changes_of(ring, dice)
    with founded(program, tmp_path, {"solo": first}, *options, by_area=by_area) as centers:
        replica, watcher = centers["solo"]
        for cycle, change in enumerate(dice.sample(changes, len(changes)), 1):
            change()
            export = watcher.exports / f"{2 * cycle}.raw"
            if dice.random() < 0.3:
                assert "cut off" in watcher.take(export.name, ring.raw()[:-90])
            submitted(watcher.take(export.name, ring.raw()))
            running = assessment(replica, 2 * cycle)
            if dice.random() < 0.3:
                watcher.restart()
                assert submitted(watcher.wait_for("submitted", "refused"))[0] == 2 * cycle
            fresh = fresh_assessment(program, tmp_path, replica, export, *options, *["--area", 1] * by_area)
            assert running == pytest.approx(fresh, abs=0.02), ring


def test_taps_move_without_a_new_model(program, tmp_path):
    (first := tmp_path / "first.raw").write_bytes(Ring(ratio=1.0125, shift_deg=1.333).raw())
    versions = set()
    with founded(program, tmp_path, {"solo": first}) as centers:
        replica, watcher = centers["solo"]
        for cycle, (ratio, shift_deg) in enumerate([(1.0125, 1.333), (1.01875, 0.667), (1, 0), (0.95, -2.67)], 1):
            export = watcher.exports / f"{2 * cycle}.raw"
            versions.add(submitted(watcher.take(export.name, Ring(ratio=ratio, shift_deg=shift_deg).raw()))[1])
            running = assessment(replica, 2 * cycle)
            assert running == pytest.approx(fresh_assessment(program, tmp_path, replica, export), abs=0.02)
    assert len(versions) == 1


def test_a_tap_moves_without_a_new_model_though_its_transformer_is_magnetised(program, tmp_path):
    def export(ratio):
        return Ring(ratio=ratio).raw().replace(b"'T',1,1,1,0,0", b"'T',1,1,1,0.001,-0.005")

    (first := tmp_path / "first.raw").write_bytes(export(1.0125))
    with founded(program, tmp_path, {"solo": first}) as centers:
        before, still, moved = (
            submitted(centers["solo"][1].take(f"{cycle}.raw", export(ratio)))[1]
            for cycle, ratio in enumerate((1.0125, 1.0125, 1.02), 1)
        )
    assert still == before
    assert moved == before, "it has registered a model"


@pytest.mark.parametrize("far_bus", [2, 5], ids=["inner", "tie"])
def test_such_moves_give_the_flows_of_fresh_imports(program, tmp_path, far_bus):
    def written(**state):
        return Ring(**state).raw().replace(b"4,2,0,'T',1,1,1,0,0", b"4,%d,0,'T',1,1,1,0.01,-0.05" % far_bus)

    @functools.cache
    def export(ratio):
        buses, _ = solution_of(program, tmp_path, written(ratio=ratio))
        return written(
            ratio=ratio, voltages={int(name[1:]): (bus["vm_pu"], bus["va_deg"]) for name, bus in buses.items()}
        )

    (first := tmp_path / "first.raw").write_bytes(export(1.0125))
    versions = set()
    with founded(program, tmp_path, {"solo": first}, by_area=True) as centers:
        replica, watcher = centers["solo"]
        for cycle, ratio in enumerate((1.0125, 0.96, 1), 1):
            file = watcher.exports / f"{2 * cycle}.raw"
            versions.add(submitted(watcher.take(file.name, export(ratio)))[1])
            running = assessment(replica, 2 * cycle)
            assert running == pytest.approx(fresh_assessment(program, tmp_path, replica, file, "--area", 1), abs=0.02)
    assert len(versions) == 1


@pytest.mark.parametrize("options", [[], ["--faults", "busbar"]], ids=["branches", "busbars"])
def test_ends_open_and_close_at_random(program, tmp_path, options):
    """A busbar's outage takes only what is closed there, so it changes with the ends, and needs other models."""
    dice = random.Random(1)

    def export(*opened):
        case = valley(2, nodes=False).place("Mill", 110).place("Yard", 20).load("Saw", "Mill", 30)
        case.line("Long", "Peak", "Glen", siemens=4e-4).line("Short", "Glen", "Peak", siemens=2e-4)
        case.transformer("Bank", "Glen", "Mill", "Yard").transformer("Spare", "Glen", "Mill").time = now()
        return packed(case.disconnect(*opened).files())

    (first := tmp_path / "first.zip").write_bytes(export("Long-2"))
    versions = set()
    with founded(program, tmp_path, {"solo": first}, *options) as centers:
        replica, watcher = centers["solo"]
        for cycle, ends in enumerate(dice.sample(["", "1", "2", "12"], 4), 1):
            file, others = (
                watcher.exports / f"{2 * cycle}.zip",
                dice.sample(["Short-1", "Short-2", "Bank-1", "Bank-3"], 2),
            )
            versions.add(submitted(watcher.take(file.name, export(*(f"Long-{end}" for end in ends), *others)))[1])
            running = assessment(replica, 2 * cycle, must_solve_all=False)
            program.succeed("verify", "--config", tmp_path / "solo/FED/centers/solo/replica-0.toml", 2 * cycle)
            assert running == pytest.approx(fresh_assessment(program, tmp_path, replica, file, *options), abs=0.02)
    assert options or len(versions) == 1


def test_a_line_opens_at_one_end_without_a_new_model(program, tmp_path):
    network = write_feeders(program, tmp_path) / "tapped.zip"
    one_end = (
        r'(?s)\A(.*?<cim:Terminal rdf:about="#_?NHV1_NHV2_1[^"]*">\s*<cim:ACDCTerminal.connected>)true',
        r"\1false",
    )
    with founded(program, tmp_path, {"solo": network}) as centers:
        _, closed = submitted(centers["solo"][1].take("1.zip", edited(network, "SSH")))
        _, opened = submitted(centers["solo"][1].take("2.zip", edited(network, "SSH", one_end)))
    assert opened == closed, "it has registered a model"


@pytest.mark.parametrize("seed", [1, 2])
def test_cgmes_exports_that_bring_a_topology_only_when_it_changes(program, tmp_path, seed):
    dice, feeders = random.Random(seed), write_feeders(program, tmp_path) / "feeders.zip"

    def export(mw, side=None, *more):
        moved = [(r'(?s)(<cim:Terminal rdf:about="#_?Town[^"]*">.*?resource="#_?)E"', rf'\1{side}"')] * bool(side)
        return edited(feeders, ("TP", "SSH")[not side :], (r"(?<=<cim:EnergyConsumer.p>)[^<]+", str(mw)), *moved, *more)

    events = ["cut off", "tomorrow's", "tidied", "while down", "taken ID", "old one again", "overtaken"]
    side, other = "E", "W"
    with founded(program, tmp_path, {"solo": feeders}) as centers:
        watcher = centers["solo"][1]
        for cycle, event in enumerate(dice.sample(events, len(events)), 1):
            first, second, last = (f"{10 * cycle + step}.zip" for step in range(3))
            side, other = other, side
            if event == "while down":
                watcher.kill()
                watcher.hand(first, export(100, side))
                watcher.hand(second, export(100, other)[:-30])
            elif event == "taken ID":
                submitted(watcher.take(first, export(100)))
                assert "already submitted" in watcher.take(first, export(110, side))
            else:
                if event == "overtaken":
                    submitted(watcher.take(second, export(100)))
                submitted(watcher.take(first, export(100, side)))
            if event == "cut off":
                assert "cut off" in watcher.take(second, export(100, other, ("</rdf:RDF>", "")))
            elif event == "tomorrow's":
                assert "future" in watcher.take(second, export(100, other, (r"(?<=scenarioTime>)\d{4}", "2200")))
            elif event == "old one again":
                watcher.take(f"{10 * cycle - 1}.zip", export(100, other))
            elif event == "tidied":
                (watcher.exports / first).unlink()
            if event in events[:4] or dice.random() < 0.5:
                watcher.restart()
            watcher.hand(last, export(mw := dice.randrange(200, 300)))
            submitted(watcher.wait_for(f"{last}: submitted", f"/{last}"))
            flows = own_flows(centers, 10 * cycle + 2)
            assert flows["East" if side == "E" else "West"][0] == pytest.approx(mw, abs=0.1), event


@pytest.mark.parametrize("form", ["xiidm", "json"], ids=["iidm", "pandapower"])
def test_drawn_exports(program, tmp_path, form):
    stations, by_area = TwoStations(dice := random.Random(1)), form == "json"
    first, *later = (
        pandapower_states(program, tmp_path, 1, 4) if by_area else [stations.change().file() for _ in range(5)]
    )
    (file := tmp_path / f"first.{form}").write_bytes(first)
    restart_after = dice.randrange(1, len(later))
    with founded(program, tmp_path, {"solo": file}, by_area=by_area) as centers:
        replica, watcher = centers["solo"]
        for cycle, content in enumerate(later, 1):
            export = watcher.exports / f"{2 * cycle}.{form}"
            submitted(watcher.take(export.name, content))
            running = assessment(replica, 2 * cycle, must_solve_all=False)
            if cycle == restart_after:
                watcher.restart()
                assert submitted(watcher.wait_for("submitted", "refused"))[0] == 2 * cycle
            fresh = fresh_assessment(program, tmp_path, replica, export, *["--area", 1] * by_area)
            assert running == pytest.approx(fresh, abs=0.02)


def test_the_parts_of_a_load_drift(program, tmp_path):
    (first := tmp_path / "first.raw").write_bytes(raw(PLAIN))
    with founded(program, tmp_path, {"solo": first}) as centers:
        replica, watcher = centers["solo"]
        _, model = submitted(watcher.take("1.raw", raw(PLAIN)))
        mixed = changed(PLAIN, "load", "ip=20 iq=15 yp=45 yq=-35", 0)
        assert submitted(watcher.take("2.raw", raw(mixed))) == (2, model)
        running = assessment(replica, 2, must_solve_all=False)
        fresh = fresh_assessment(program, tmp_path, replica, watcher.exports / "2.raw")
        assert running == pytest.approx(fresh, abs=0.002)


def assessed(centers, exports):
    """The models that the exports took, and the last one's flows and loadings."""
    models = set()
    for cycle, export in enumerate(exports, 1):
        name = f"{cycle}{export.suffix}"
        models |= {submitted(watcher.take(name, export.read_bytes()))[1] for _, watcher in centers.values()}
        assert all(replica.outcome(cycle)["state"] == "published" for replica, _ in centers.values())
    areas = [replica.get(f"/v1/solutions/{len(exports)}/area") for replica, _ in centers.values()]
    rows = [row for area in areas for row in area["branches"] + area["ties"]]
    return models, [row[key] for row in rows for key in row if key.endswith(("_mw", "_mvar"))], loadings(*areas)


def check_one_model_each(program, folder, members, exports, slack_mva):
    """The last export is judged as on a model of its own."""
    with founded(program, folder / "kept", dict.fromkeys(members, exports[0]), by_area=True) as centers:
        models, flows, loaded = assessed(centers, exports)
    assert len(models) == len(members)
    with founded(program, folder / "fresh", dict.fromkeys(members, exports[-1]), by_area=True) as centers:
        _, fresh_flows, fresh_loaded = assessed(centers, exports[-1:])
    assert flows and flows == pytest.approx(fresh_flows, abs=slack_mva)
    assert loaded and loaded == pytest.approx(fresh_loaded, rel=1e-4)


@pytest.mark.parametrize("members", [["solo"], MEMBERS], ids=len)
@pytest.mark.parametrize("ratio", ["windv2", "windv1"])
def test_a_raw_ties_ratio_needs_no_model(program, tmp_path, ratio, members):
    files = [tmp_path / f"{each}.raw" for each in (1.01, 1.05)]
    for file in files:
        file.write_bytes(
            pair({"transformer": [f"ibus=2 jbus=1 x1_2=0.1 wdg1rate1=5 {ratio}={file.stem}"]}, far_deg=-1.22)
        )
    check_one_model_each(program, tmp_path, members, files, 1e-4)


WRITE_ZONES = """
import sys, pandapower as pp
for position in (1, 9):
    net = pp.create_empty_network()
    pp.create_buses(net, 2, [380, 110], zone=[1, 2])
    pp.create_ext_grid(net, 0)
    pp.create_load(net, 1, 350)
    pp.create_gen(net, 1, 10, min_p_mw=0, max_p_mw=20)
    tap = dict(tap_side="lv", tap_neutral=0, tap_step_percent=1.25, tap_pos=position, tap_changer_type="Ratio")
    pp.create_transformer_from_parameters(net, 0, 1, 300, 380, 110, 0.3, 14, 100, 0.1, **tap)
    pp.runpp(net, numba=False)
    pp.to_json(net, f"{sys.argv[1]}/{position}.json")
"""


@pytest.mark.parametrize("members", [["solo"], MEMBERS], ids=len)
def test_a_pandapower_ties_tap_needs_no_model(program, tmp_path, members):
    subprocess.run([program.importers_python, "-c", WRITE_ZONES, tmp_path], check=True)
    # An outsider's shunt stays that of the first position, which is up to a fifth of its 0.15 MVA off.
    slack_mva = 1e-4 if members == MEMBERS else 0.03
    check_one_model_each(program, tmp_path, members, [tmp_path / f"{position}.json" for position in (1, 9)], slack_mva)


@pytest.mark.parametrize("by_admittance", [20, 0])
def test_a_load_drifts_without_a_new_model(program, tmp_path, by_admittance):
    case = changed(FEEDERS, "load", f"yp={by_admittance}", 0)
    (first := tmp_path / "first.raw").write_bytes(raw(case))
    with founded(program, tmp_path, {"solo": first}) as centers:
        models = {
            submitted(centers["solo"][1].take(f"{cycle}.raw", raw(changed(case, "load", f"pl=10{cycle}", 0))))[1]
            for cycle in (1, 2, 3)
        }
    assert len(models) == 1, f"three cycles have {len(models)} models"


@pytest.mark.parametrize("drift", ["generator pg=10", "bus vm=1.00", "acline rate2=15"])
def test_a_reading_drifts_without_a_new_model(program, tmp_path, drift):
    case = changed(changed(PLAIN, "generator", "pb=70"), "acline", "rate1=200")
    case |= changed(LINK, "vscdc", "ibus2=5 imax2=5000")
    kind, field = drift.split()
    (first := tmp_path / "first.raw").write_bytes(raw(case))
    (listed := tmp_path / "list.con").write_text(
        "CONTINGENCY HALF\nDECREASE BUS 2 GENERATION BY 50 PERCENT\nEND\nEND\n"
    )
    with founded(program, tmp_path, {"solo": first}, "--outages", listed, "--outage-rating", "2") as centers:
        before, still, moved = (
            submitted(centers["solo"][1].take(f"{cycle}.raw", raw(changed(case, kind, field + digit))))[1]
            for cycle, digit in enumerate("112", 1)
        )
    assert still == before
    assert moved == before, "it has registered a model"


def with_ends_open(*opened):
    """Dyke is the other area's. The line Out runs to it, and In from it."""
    case = valley(2, nodes=False)
    case.country = "NL"
    case.add("GeographicalRegion", "NL")
    case.add("SubGeographicalRegion", "NL-west", of("SubGeographicalRegion", Region="#NL"))
    case.place("Dyke").line("Out", "Glen", "Dyke", siemens=2e-4).line("In", "Dyke", "Glen", siemens=2e-4)
    return case.line("Spare", "Peak", "Dyke").load("Pumps", "Dyke", 50).disconnect(*opened)


@pytest.mark.parametrize("members", [["west"], ["west", "east"]], ids="+".join)
@pytest.mark.parametrize("end", ["Out-1", "In-1"])
def test_a_tie_that_opens_at_one_end_gives_the_flows_of_a_fresh_import(program, tmp_path, members, end):
    @functools.cache
    def export(*opened):
        case = with_ends_open(*opened)
        return packed((case if "east" in members else with_sv(program, tmp_path, case)).files())

    def last_flows(folder, at_first, *later):
        folder.mkdir()
        (first := folder / "first.zip").write_bytes(export(*at_first))
        with founded(program, folder, dict.fromkeys(members, first), by_area=True) as centers:
            for number, opened in enumerate(later, 1):
                for _, watcher in centers.values():
                    submitted(watcher.take(f"{number}.zip", export(*opened)))
                flows = own_flows(centers, number)
            return flows

    both = [end, "Upper-1"]
    fed = last_flows(tmp_path / "fed", [], ["Upper-1"], [end], [], [end], both)
    fresh = last_flows(tmp_path / "fresh", both, both)
    assert fed == {name: pytest.approx(flow, abs=1e-3) for name, flow in fresh.items()}


def test_a_tap_with_an_impedance_table_on_three_windings_moves_without_a_new_model(program, tmp_path):
    def export(ratio):
        impedances = "r1_2=0.002 x1_2=0.08 r2_3=0.003 x2_3=0.11 r3_1=0.002 x3_1=0.09"
        case = changed(PLAIN, "transformer", f"{impedances} windv1={ratio} tab1=1", row=0)
        return raw(case | network(impcor=["points=0.9,0.8;1,1;1.1,1.3"]))

    with own_files(program, tmp_path, {"solo": export(1)}) as centers:
        models = {submitted(centers["solo"][1].take(f"{step}.raw", export(1 + step / 160)))[1] for step in range(1, 5)}
    assert len(models) == 1
