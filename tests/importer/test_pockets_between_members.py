"""An island that only non-members can feed has the same results wherever the members' borders run."""

from contextlib import contextmanager
from dataclasses import dataclass

import pytest
from founding import federated
from named_networks import extended, rows_of
from studying import HEADER, done

from harness.replica import at_once

TIES = "name,bus,base_kv,boundary,x_pu,p_mw,q_mvar,vm_pu"
UNITS = "name,bus,pg_mw,pmax_mw,qmin_mvar,qmax_mvar,regulates"
LINES = {"Lane": 0.05, "Track": 0.08}
OUTAGES = "Inlet", "Second", *LINES


@dataclass
class Pocket:
    """Two ties to a non-member end at Gate, and two lines lead on to Farm. Hill is an island with a unit of its own."""

    boundary: str = "-30,-5,1.03"
    load_mw: float = 60
    at_farm: str = "Solar,Farm,0,0,0,0,0"

    def models(self, is_parted):
        west = {
            "bus": "name,base_kv,reference; Hill,400,1; Gate,400,",
            "gen": f"{UNITS}; Main,Hill,300,900,,,1",
            "load": "name,bus,p_mw,q_mvar; Town,Hill,300,0",
            "tie": f"{TIES}; Inlet,Gate,400,X1,0.03,{self.boundary}; Second,Gate,400,X2,0.04,{self.boundary}",
        }
        farm = {"bus": "Farm,400,", "gen": self.at_farm, "load": f"Barn,Farm,{self.load_mw},{self.load_mw / 6}"}
        if not is_parted:
            lines = "".join(f"; {name},Gate,Farm,{x_pu}" for name, x_pu in LINES.items())
            return {"west": extended(west, **farm, branch=f"name,from_bus,to_bus,x_pu{lines}")}

        def halves(bus):
            return ";".join(f"{name},{bus},400,{name},{x_pu / 2},0,0,0" for name, x_pu in LINES.items())

        headers = {table: rows_of(text)[0] for table, text in west.items()}
        return {"west": extended(west, tie=halves("Gate")), "east": extended(headers, **farm, tie=halves("Farm"))}


def readings_of(tables):
    units, loads = ([row.split(",") for row in rows_of(tables[table])[1:]] for table in ("gen", "load"))
    rows = [f"gen,{unit[0]},pg,{unit[2]}\n" for unit in units]
    rows += [f"load,{name},p,{mw}\nload,{name},q,{mvar}\n" for name, _, mw, mvar in loads]
    return f"{HEADER}{''.join(rows)}end,,,\n".encode()


@contextmanager
def solved(program, folder, pocket, is_parted, *settings, easts_outages="Lane,branch,Lane\n"):
    """By name, each center's replica. The solution has been verified if the block ends."""
    folder, models = folder / str(is_parted), pocket.models(is_parted)
    for name, tables in models.items():
        (own := folder / name / "model").mkdir(parents=True)
        text = [line for table, rows in tables.items() for line in (f"[{table}]", *rows_of(rows))]
        (own / "model.csv").write_text("\n".join(["tieline model,1", "base_mva,100", *text, "[end]", ""]))
        listed = [f"{each},branch,{each}\n" for each in OUTAGES] if name == "west" else [easts_outages]
        (own / "contingencies.csv").write_text(f"id,kind,element\n{''.join(listed)}end,,\n")
    with federated(program, folder, models, *settings) as centers:
        published = at_once(models, lambda name: centers[name].publish(1, {name: readings_of(models[name])}))
        assert all(each.solution for each in published), published
        yield {name: center.replicas[0] for name, center in centers.items()}
        for name, center in centers.items():
            program.succeed("verify", "--config", center.folder / f"centers/{name}/replica-0.toml", 1, "--outages", 0)


def voltages(replicas):
    """By outage and bus."""
    listed = replicas["west"].get("/v1/solutions/1/area")["contingencies"]
    queries = {"": ""} | {each["id"]: f"?contingency={each['key']}" for each in listed}
    return {
        (outage, bus["name"]): bus["vm_pu"]
        for outage, query in queries.items()
        for replica in replicas.values()
        for bus in replica.get(f"/v1/solutions/1/area{query}")["buses"]
    }


@pytest.mark.parametrize(
    ("pocket", "slack"),
    [
        pytest.param(Pocket(), "shared", id="by voltage"),
        pytest.param(Pocket(), "reference", id="by voltage, with one slack"),
        pytest.param(Pocket(boundary="-30,-5,0"), "shared", id="by infeed"),
        pytest.param(Pocket("40,0,0", load_mw=0, at_farm="Solar,Farm,80,0,0,0,0"), "shared", id="by surplus"),
        pytest.param(Pocket(at_farm="Condenser,Farm,0,0,-20,20,1"), "shared", id="with a condenser"),
    ],
)
def test_a_border_may_run_through_a_pocket(program, tmp_path, pocket, slack):
    found = []
    for is_parted in (False, True):
        with solved(program, tmp_path, pocket, is_parted, "--slack", slack) as replicas:
            found.append(voltages(replicas))
    whole, parted = found
    assert all(whole[outage, "Farm"] for outage in ("", *OUTAGES))
    assert parted == pytest.approx(whole, abs=1e-4)


@pytest.mark.parametrize("is_parted", [False, True])
def test_a_small_infeed_carries_no_load_on_either_side_of_a_border(program, tmp_path, is_parted):
    with solved(program, tmp_path, Pocket(boundary="-2,0,0"), is_parted) as replicas:
        assert voltages(replicas)["", "Farm"] is None


def test_a_members_unit_leaves_the_ties_to_non_members_their_flows(program, tmp_path):
    with solved(program, tmp_path, Pocket(load_mw=100, at_farm="Mill,Farm,30,200,,,1"), True) as replicas:
        [mill] = replicas["east"].get("/v1/solutions/1/area")["generators"]
    assert mill["p_mw"] == pytest.approx(40, abs=0.01)


def test_outsiders_of_two_members_share_a_reference_slack_in_an_estimate_too(program, tmp_path):
    pocket = Pocket(load_mw=160)
    models = pocket.models(True)
    models["east"] = extended(models["east"], tie="Third,Farm,400,X3,0.03,-10,-5,1.02")
    pocket.models = lambda _: models
    with solved(program, tmp_path, pocket, True, "--slack", "reference") as replicas:
        for asker, absent in (("west", "east"), ("east", "west")):
            study = done(replicas[asker], snapshot=1, absent=[absent], changes=HEADER)["study"]
            for path in ("solutions/1", f"studies/{study}"):
                ties = replicas[asker].get(f"/v1/{path}/area")["ties"]
                # The three lack 90 MW, so each of West's two gives 60.
                across_mw = sum(abs(tie["p_mw"]) for tie in ties if tie["name"] in LINES)
                assert across_mw == pytest.approx(120, abs=0.5), (asker, path)


def test_an_estimate_keeps_the_pocket_lit(program, tmp_path):
    with solved(program, tmp_path, Pocket(), True) as replicas:
        exact = voltages(replicas)
        for asker, absent in (("west", "east"), ("east", "west")):
            study = done(replicas[asker], snapshot=1, absent=[absent], changes=HEADER)["study"]
            for bus in replicas[asker].get(f"/v1/studies/{study}/area")["buses"]:
                assert bus["vm_pu"] == pytest.approx(exact["", bus["name"]], abs=1e-3), asker


def test_an_estimate_keeps_a_pocket_dark_whose_load_is_the_absent_centers(program, tmp_path):
    with solved(program, tmp_path, Pocket(boundary="-2,0,0"), True) as replicas:
        assert voltages(replicas)["", "Gate"] is None
        study = done(replicas["west"], snapshot=1, absent=["east"])["study"]
        area = replicas["west"].get(f"/v1/studies/{study}/area")
    assert {bus["name"]: bus["vm_pu"] for bus in area["buses"]}["Gate"] is None
    assert "dark_here" in {caution["kind"] for caution in area["cautions"]}


def test_an_estimate_keeps_the_flows_that_fed_a_pocket(program, tmp_path):
    """Farm has the load and an infeed of its own, so it survives the loss of both lines."""
    pocket = Pocket(boundary="-10,-2,0")
    models = pocket.models(True)
    models["east"] = extended(models["east"], tie="Third,Farm,400,X3,0.03,-40,-5,0")
    pocket.models = lambda _: models
    with solved(program, tmp_path, pocket, True, easts_outages="Both,branch,Lane\nBoth,branch,Track\n") as replicas:
        east = replicas["east"]
        [key] = [row["key"] for row in east.get("/v1/solutions/1/area")["contingencies"] if row["id"] == "Both"]
        study = done(east, snapshot=1, absent=["west"])["study"]
        exact, estimated = (
            east.get(f"/v1/{path}/area?contingency={key}")["buses"][0]["vm_pu"]
            for path in ("solutions/1", f"studies/{study}")
        )
    assert exact
    assert estimated == pytest.approx(exact, abs=0.02)
