"""What a center's file leaves out, or states only for the present, changes no result."""

import json

import pytest
from founding import founded, own_flows, submitted
from importing import flows_in
from open_bugs import promised
from raw_records import LINK, changed, network, raw, record
from studying import HEADER, done, outcome
from test_dc_lines_between_members import NAME, linked, tie_mw
from test_lost_in_import import FEEDERS, iidm
from test_namesakes_and_mixed_loads import control, drawn_after, trigger, with_ties


def own_files(program, folder, contents, *options):
    for name, content in contents.items():
        (folder / f"{name}.raw").write_bytes(content)
    return founded(program, folder, {name: folder / f"{name}.raw" for name in contents}, *options, by_area=True)


def first_cycle_mw(centers, contents):
    for name, (_, watcher) in centers.items():
        submitted(watcher.take("1.raw", contents[name]))
    return {name: abs(mw) for name, (mw, _) in own_flows(centers, 1).items()}


def with_statement(program, folder, content, statement):
    (listed := folder / "list.con").write_text(f"CONTINGENCY ONLY\n{statement}\nEND\nEND\n")
    return own_files(program, folder, {"solo": content}, "--outages", listed)


@pytest.mark.parametrize("has_far_unit", [trigger(False), control(True)])
def test_a_dc_line_runs_though_the_file_lacks_the_neighbours_units(program, tmp_path, has_far_unit):
    stub = changed(FEEDERS, "load", "pl=100") | changed(LINK, "vscdc", "ibus1=4 ibus2=3")
    stub["bus"].append(record("ibus=4 baskv=230 area=2"))
    whole = changed(stub, "bus", "ide=3")
    whole["generator"].append(record("ibus=4 pg=50 pt=2000 pb=0"))
    contents = {"west": raw(whole if has_far_unit else stub), "east": raw(whole)}
    with own_files(program, tmp_path, contents) as centers:
        delivered_mw = 100 - first_cycle_mw(centers, contents)["L-1-3-1"]
    promised(delivered_mw == pytest.approx(50, abs=0.1), f"it delivers {delivered_mw:.0f} of 50 MW")


@pytest.mark.parametrize("eastern", [trigger("1"), control("2")])
def test_two_dc_lines_to_outsiders_are_lost_apart(program, tmp_path, eastern):
    def fed_at(bus, name):
        far = bus + 7
        return raw(
            network(
                bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230 area=2", f"ibus={far} baskv=230 ide=3 area={far}"],
                load=["ibus=2 pl=500"],
                generator=[f"ibus={each} pg=200 pt=900 pb=0" for each in (1, far)],
                acline=["ibus=1 jbus=2 xpu=0.03"],
                vscdc=[f"name='{name}' rdc=0 ibus1={far} type1=1 dcset1=320 ibus2={bus} type2=2 dcset2={bus}00"],
            )
        )

    contents = {"west": fed_at(1, "1"), "east": fed_at(2, eastern)}
    with own_files(program, tmp_path, contents) as centers:
        first_cycle_mw(centers, contents)
        west = centers["west"][0]
        [outage] = (each["id"] for each in west.get("/v1/solutions/1/area")["contingencies"] if "Vsc" in each["id"])
        mw = tie_mw(west, 1, outage)
    promised(mw == pytest.approx(300, abs=0.1), f"the east loses its line too, and the tie carries {mw:.0f} MW")


@pytest.mark.parametrize("table", [trigger("dcline"), control("gen")])
def test_a_study_stops_a_paired_dc_line_or_is_refused(program, tmp_path, table):
    contents = dict.fromkeys(("west", "east"), linked(200))
    with own_files(program, tmp_path, contents) as centers:
        first_cycle_mw(centers, contents)
        west, order = centers["west"][0], {"snapshot": 1, "changes": f"{HEADER}{table},{NAME},status,0\n"}
        answer = west.call("POST", "/v1/studies", json.dumps(order).encode()).json()
        if table == "dcline" and answer.get("error") == "bad_input":
            return
        assert outcome(west, answer["study"])["state"] == "done"
        mw, _ = flows_in([west.get(f"/v1/studies/{answer['study']}/area")])["L-1-4-1"]
    promised(abs(mw) < 0.1, f"its converter still draws {mw:.0f} MW")


@pytest.mark.parametrize("more_pu", [trigger(0.002), control(0.001), 0.003])
def test_one_of_two_like_ties_opens_alone(program, tmp_path, more_pu):
    def files(status):
        return {
            name: with_ties(f"xpu={0.2 + more} stat={status}", f"xpu={0.203 + more}")
            for name, more in (("west", 0), ("east", more_pu))
        }

    with own_files(program, tmp_path, files(1)) as centers:
        mw = first_cycle_mw(centers, files(0))["L-1-3-1#2"]
    promised(mw == pytest.approx(90, abs=0.1), f"the other carries {mw:.0f} of 90 MW")


@pytest.mark.parametrize("pg_mw", [trigger(0), control(0.1)])
def test_an_area_that_imports_all_its_power_is_solved(program, tmp_path, pg_mw):
    content = raw(
        network(
            bus=["ibus=1 baskv=230 ide=2 va=-5.7", "ibus=2 baskv=230 area=2 ide=3"],
            load=["ibus=1 pl=100"],
            generator=[f"ibus=1 pg={pg_mw} pt=200 pb=0", "ibus=2 pg=100 pt=900 pb=0"],
            acline=["ibus=1 jbus=2 xpu=0.1"],
        )
    )
    with own_files(program, tmp_path, {"solo": content}) as centers:
        replica, watcher = centers["solo"]
        submitted(watcher.take("1.raw", content))
        ended = replica.outcome(1)
    promised(ended["state"] == "published", f"it is refused as {ended.get('reason')}")


@pytest.mark.parametrize("now_mw", [trigger(100), control(130)])
def test_a_statement_sheds_its_own_amount_of_a_load_that_has_grown(program, tmp_path, now_mw):
    content = raw(changed(FEEDERS, "load", f"pl={now_mw} ql=0", 0))
    with with_statement(program, tmp_path, content, "DECREASE BUS 2 LOAD BY 120 MW") as centers:
        first_cycle_mw(centers, {"solo": content})
        replica = centers["solo"][0]
        study = done(replica, snapshot=1, changes=HEADER + "load,B2-L1,p,300\n")["study"]
        [outage] = replica.get(path := f"/v1/studies/{study}/area")["contingencies"]
        mw, _ = flows_in([replica.get(f"{path}?contingency={outage['key']}")])["L-1-2-1"]
    promised(mw == pytest.approx(180, abs=0.1), f"it sheds {300 - mw:.0f} MW")


@pytest.mark.parametrize("moved_mw", [trigger(150), control(50)])
def test_a_moved_load_drifts_without_a_new_model(program, tmp_path, moved_mw):
    def drawing(mw):
        return raw(changed(FEEDERS, "load", f"pl={mw} ql=0", 0))

    with with_statement(program, tmp_path, drawing(100), f"MOVE {moved_mw} MW LOAD FROM BUS 2 TO BUS 3") as centers:
        models = {submitted(centers["solo"][1].take(f"{cycle}.raw", drawing(100 + cycle)))[1] for cycle in (1, 2, 3)}
    promised(len(models) == 1, f"three cycles have {len(models)} models")


@pytest.mark.parametrize("source_mw", [trigger(0), control(1)])
def test_a_bus_that_draws_nothing_has_no_load_to_move(program, tmp_path, source_mw):
    case = changed(FEEDERS, "load", f"pl={source_mw}")
    mw, _ = drawn_after(program, tmp_path, case, "MOVE 70 MW LOAD FROM BUS 3 TO BUS 2")
    promised(mw == pytest.approx(100 + source_mw, abs=0.1), f"the other bus gains {mw - 100:.0f} MW")


@pytest.mark.parametrize("joined", [trigger(""), control('bus="B"')])
@pytest.mark.parametrize("point", ["", 'ucteXnodeCode="X1"'])
def test_a_study_that_closes_a_line_to_an_outsider_gets_its_flow(program, tmp_path, joined, point):
    content = iidm(
        '<generator id="Dam" energySource="OTHER" minP="0" maxP="900" voltageRegulatorOn="true" targetP="300" '
        'targetV="400" bus="A" connectableBus="A"><minMaxReactiveLimits minQ="-300" maxQ="300"/></generator>',
        f'<danglingLine id="Out" p0="100" q0="0" r="0" x="5" g="0" b="0" {joined} {point} connectableBus="B"/>',
    ).replace(b"2027-01-01", b"2020-01-01")
    (file := tmp_path / "case.xiidm").write_bytes(content)
    with founded(program, tmp_path, {"solo": file}) as centers:
        replica, watcher = centers["solo"]
        submitted(watcher.take("1.xiidm", content))
        assert replica.outcome(1)["state"] == "published"
        study = done(replica, snapshot=1, changes=HEADER + "branch,Out,status,1\n")["study"]
        mw, _ = flows_in([replica.get(f"/v1/studies/{study}/area")])["Out"]
    promised(mw == pytest.approx(100, abs=0.1), f"it carries {mw:.0f} of 100 MW")


def test_load_is_moved_as_each_state_has_it(program, tmp_path):
    loads = ["ibus=2 pl=40 ql=4", "ibus=2 loadid='2' pl=10", "ibus=3 pl=10"]
    content = raw(FEEDERS | network(load=loads))
    with with_statement(program, tmp_path, content, "MOVE 80 MW LOAD FROM BUS 2 TO BUS 3") as centers:
        first_cycle_mw(centers, {"solo": content})
        replica = centers["solo"][0]
        for second_mw, expected in ((0, [0, 0, 50, 4]), (120, [80, 2, 90, 2])):
            study = done(replica, snapshot=1, changes=f"{HEADER}load,B2-L2,p,{second_mw}\n")["study"]
            [outage] = replica.get(path := f"/v1/studies/{study}/area")["contingencies"]
            lines = {each["name"]: each for each in replica.get(f"{path}?contingency={outage['key']}")["branches"]}
            drawn = [-lines[name][part] for name in ("L-1-2-1", "L-1-3-1") for part in ("p_to_mw", "q_to_mvar")]
            assert drawn == pytest.approx(expected, abs=0.1)
