"""An estimate with unchanged readings gives the solution's state, or none."""

import pytest
from random_pockets import published_pocket
from studying import ask, outcome

BASE_CASE = {"vm_pu": 1e-3, "p_mw": 0.5}
OUTAGE = {"vm_pu": 0.015, "p_mw": 10}


def expect_near(replica, study, query, tolerances):
    estimate, truth = (replica.get(f"{path}/area{query}") for path in (study, "/v1/solutions/1"))
    for table, field in (("buses", "vm_pu"), ("ties", "p_mw")):
        found, true = ([row[field] for row in area[table]] for area in (estimate, truth))
        assert found == pytest.approx(true, abs=tolerances[field]), (replica.center, estimate["absent"], query)


def withheld_outages(replica, absent):
    """Compares all that the estimate gives. For each outage that has a solution: whether it gives none."""
    solution = replica.get("/v1/solutions/1/contingencies")["contingencies"]
    reasons = {outage["key"]: outage["reason"] for outage in solution}
    state = outcome(replica, ask(replica, snapshot=1, absent=[absent]))
    if state["state"] == "failed":
        cautions = {caution["kind"] for caution in replica.get("/v1/solutions/1/area")["cautions"]}
        assert (state["reason"], "unsolved_island" in cautions) == ("no_equivalent", True)
        return
    study = f"/v1/studies/{state['study']}"
    expect_near(replica, study, "", BASE_CASE)
    for outage in replica.get(f"{study}/contingencies")["contingencies"]:
        assert outage["reason"] in (reasons[outage["key"]], "undetermined")
        if not outage["reason"]:
            expect_near(replica, study, f"?contingency={outage['key']}", OUTAGE)
        if not reasons[outage["key"]]:
            yield bool(outage["reason"])


def withheld_in(program, folder, seed):
    with published_pocket(program, folder / str(seed), seed) as replicas:
        pairs = [(replica, absent) for asker, replica in replicas.items() for absent in replicas if absent != asker]
        return [each for pair in pairs for each in withheld_outages(*pair)]


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(6, id="an outsider's voltage follows from the model's"),
        pytest.param(41, id="the absent unit is no outsider"),
        pytest.param(55, id="outsiders in two pieces"),
        pytest.param(82, id="a heavy transit falls away"),
        pytest.param(94, id="a condenser runs out"),
    ],
)
def test_an_estimate_of_a_pocket_is_right_or_withheld(program, tmp_path, seed):
    withheld = withheld_in(program, tmp_path, seed)
    assert sum(withheld) < len(withheld) / 2


@pytest.mark.parametrize("first", [100, 115])
def test_so_are_those_of_drawn_pockets_and_few_are_withheld(program, tmp_path, first):
    withheld = [each for seed in range(first, first + 15) for each in withheld_in(program, tmp_path, seed)]
    assert sum(withheld) < 0.06 * len(withheld)
    assert len(withheld) > 300
