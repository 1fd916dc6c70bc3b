"""What an IIDM file says of controls, limits and owners reaches the model."""

import json
from math import inf

import pytest
from cgmes_case import valley
from sample_networks import IIDM_UNIT, iidm_line, iidm_network


def extended(file, element, tag, space, values):
    declared = file.decode().replace(' id="n"', f' xmlns:e="http://www.powsybl.org/schema/iidm/ext/{space}" id="n"')
    return declared.replace(
        "</network>", f'<extension id="{element}"><e:{tag} {values}/></extension></network>'
    ).encode()


def group(name, permanent, *steps):
    kind = f'detectionKind="HIGH" permanentLimit="{permanent}"' if permanent else 'detectionKind="LOW"'
    ladder = "".join(
        f'<temporaryLimit name="{seconds}" acceptableDuration="{seconds}"' + f' value="{value}"' * bool(value) + "/>"
        for seconds, value in steps
    )
    return (
        f'<operationalLimitsGroup1 id="{name}"><currentLimits {kind}>{ladder}</currentLimits></operationalLimitsGroup1>'
    )


def limited(selected, *groups):
    chosen = f'selectedOperationalLimitsGroupIds1="{selected}"' * bool(selected)
    return iidm_network(rest=iidm_line("Side", "A", "B", "".join(groups), chosen))


def amperes(model):
    return {seconds: value for (_, _, seconds), value in model.limits("Side").items()}


@pytest.mark.parametrize("selected", ["Relay,Wire", "Wire,Relay"])
def test_every_selected_group_of_limits_holds(read, selected):
    groups = group("Wire", 280, (1200, 700)), group("Relay", 300, (1200, 350)), group("Unused", 10)
    assert amperes(read(limited(selected, *groups))) == {inf: 280, 1200: 350}
    assert read(limited("", *groups)).lists("none is selected", "Side")


@pytest.mark.parametrize(
    "ladder", [(200, (1200, 400), (60, None)), (None, (1200, 200), (60, 400))], ids=["high", "low"]
)
def test_a_ladder_of_either_kind_keeps_its_last_step(read, ladder):
    assert amperes(read(limited("G", group("G", *ladder)))) == {inf: 200, 1200: 400, 60: 1e9}


@pytest.mark.parametrize(("mode", "mvar"), [("OFF", 0), ("REACTIVE_POWER", 120)])
def test_a_compensator_that_is_off_makes_nothing(read, mode, mvar):
    own = f'<staticVarCompensator id="SVC" bMin="-1" bMax="1" reactivePowerSetpoint="-120" regulationMode="{mode}" @/>'
    assert read(iidm_network(own, version="1_12")).numbers("gen", "SVC", "qg_mvar") == [mvar]


@pytest.mark.parametrize(
    ("values", "limits"),
    [('participate="false"', [0, 0]), ('participate="true" minTargetP="50" maxTargetP="80"', [50, 80])],
)
def test_a_unit_balances_only_as_far_as_the_file_lets_it(read, values, limits):
    file = extended(
        iidm_network(IIDM_UNIT.format("Mill", 70)), "Mill", "activePowerControl", "active_power_control/1_2", values
    )
    assert read(file).numbers("gen", "Mill", "pmin_mw", "pmax_mw") == limits


def test_the_slack_terminal_is_the_reference_at_no_output(read):
    model = read(
        extended(iidm_network(IIDM_UNIT.format("Grid", 0)), "VB", "slackTerminal", "slack_terminal/1_5", 'id="Grid"')
    )
    assert [row["name"] for row in model.rows("bus") if row["reference"] == "1"] == ["B"]


def test_an_extension_that_is_not_read_is_named(read):
    assert read(extended(iidm_network(), "Dam", "booster", "booster/1_0", "")).lists("booster", "Dam")


@pytest.mark.parametrize("watched", ["Shifter", "Main"])
def test_a_phase_shifter_that_watches_a_line_does_not_keep_its_own_flow(read, watched):
    steps = "".join(f'<step r="0" x="0" g="0" b="0" rho="1" alpha="{angle}"/>' for angle in (0, 1))
    ends = " ".join(f'bus{k}="B" connectableBus{k}="B" voltageLevelId{k}="VB"' for k in (1, 2))
    shifter = f"""<twoWindingsTransformer id="Shifter" r="0" x="9" g="0" b="0" ratedU1="400" ratedU2="400" {ends}>
    <phaseTapChanger lowTapPosition="0" tapPosition="0" targetDeadband="9" regulationMode="ACTIVE_POWER_CONTROL"
    regulationValue="50" regulating="true"><terminalRef id="{watched}" side="TWO"/>{steps}</phaseTapChanger>
    </twoWindingsTransformer></substation><substation id="ST" """
    model = read(iidm_network(version="1_12").replace(b'</substation><substation id="ST" ', shifter.encode()))
    assert model.numbers("tap", "Shifter phase", "regulates") == [int(watched == "Shifter")]
    assert model.lists("other branches", "Shifter") == (watched == "Main")


def test_a_level_without_a_country_goes_with_its_neighbours(read):
    assert [row["area"] for row in read(iidm_network(rest=iidm_line("Spur", "B", "T"))).rows("bus")] == ["1", "2", "2"]


def test_json_is_known_by_its_content(read):
    ends = {
        f"{key}{k}": value
        for k in (1, 2)
        for key, value in {"voltageLevelId": "V", "bus": f"B{k}", "connectableBus": f"B{k}"}.items()
    }
    level = {
        "id": "V",
        "nominalV": 400,
        "topologyKind": "BUS_BREAKER",
        "busBreakerTopology": {"buses": [{"id": "B1"}, {"id": "B2"}]},
    }
    whole = {"version": "1.12", "id": "n", "caseDate": "2027-01-01T00:00:00Z", "forecastDistance": 0}
    whole |= {"sourceFormat": "test", "minimumValidationLevel": "STEADY_STATE_HYPOTHESIS", "voltageLevels": [level]}
    whole["lines"] = [{"id": "Main", "r": 1, "x": 16, "g1": 0, "b1": 0, "g2": 0, "b2": 0} | ends]
    assert read(json.dumps(whole).encode()).numbers("branch", "Main", "x_pu") == [0.01]


def test_a_node_may_have_the_identifier_of_its_level_and_a_blank(read):
    files = {name: text.replace('_Glen-level"', '_BGLEN_1"') for name, text in valley(2, nodes=False).files().items()}
    assert read(files).text
    model = read({name: text.replace('_Glen"', '_BGLEN_1+"') for name, text in files.items()})
    assert model.text, model.said
