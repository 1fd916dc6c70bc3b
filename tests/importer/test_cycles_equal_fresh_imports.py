"""Whatever came before an export and whatever restarted, its solution is that of a fresh import."""

import random
import re

import pytest
from cgmes_case import packed, valley
from drawn_networks import TwoStations, pandapower_states
from feeders import edited, write_feeders
from founding import founded, own_flows, submitted
from importing import flows_in
from open_bugs import promised
from raw_records import PLAIN, changed, raw
from raw_ring import Ring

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


def assessment(replica, snapshot, must_solve_all=True):
    """The angles, and the flows in the base case and after each outage."""
    assert (outcome := replica.outcome(snapshot))["state"] == "published", outcome
    base = replica.get(path := f"/v1/solutions/{snapshot}/area")
    unsolved = {each["contingency"] for each in base["no_solution"]}
    assert not (must_solve_all and unsolved)
    states = {"": base} | {
        each["id"]: replica.get(f"{path}?contingency={each['key']}")
        for each in base["contingencies"]
        if each["key"] not in unsolved
    }
    return {bus["name"]: bus["va_deg"] for bus in base["buses"]} | {
        (outage, name, part): power
        for outage, state in states.items()
        for name, flow in flows_in([state]).items()
        for part, power in enumerate(flow)
    }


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
    promised(moved == before, "it has registered a model")


@pytest.mark.parametrize("far_bus", [2, 5], ids=["inner", "tie"])
def test_such_moves_give_the_flows_of_fresh_imports(program, tmp_path, far_bus):
    def export(ratio):
        return Ring(ratio=ratio).raw().replace(b"4,2,0,'T',1,1,1,0,0", b"4,%d,0,'T',1,1,1,0.01,-0.05" % far_bus)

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
    promised(opened == closed, "it has registered a model")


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
