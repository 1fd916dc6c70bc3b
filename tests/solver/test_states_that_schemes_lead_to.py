"""Schemes and stepping devices go by the state at hand, and never by the base case's."""

import pytest
from named_networks import VALLEY, extended

FIRES = "North,branch,North; North,scheme,Remedy"
SPARE = "Spare,Hill,Vale,0.002,0.05,0"
CLOSES_SPARE = "Remedy,branch,Spare,status,1,"
HALVES = "{},load,Town,p,0.5,scale"
TAP_STEPS = "tap,position,ratio;" + ";".join(f"Tap,{step},{1 - step / 80}" for step in range(9))


def with_schemes(actions, schemes="Remedy,,,,,", **more):
    return extended(
        VALLEY,
        scheme=f"name,watched_bus,watched_branch,unit,low,high; {schemes}",
        action=f"scheme,table,element,field,value,operation; {actions}",
        **more,
    )


def voltages(solution, outage=None, stage="instant"):
    return pytest.approx(solution.values("buses", "vm_pu", outage, stage), abs=1e-4)


@pytest.mark.parametrize("action", [HALVES.format("Remedy"), "Remedy,branch,Tie 2,status,0,"])
@pytest.mark.parametrize("taken", ["branch,Spare", "generator,Standby", "load,Idle"])
def test_an_outage_that_takes_nothing_fires_no_scheme(solve_named, taken, action):
    branches = f"{SPARE}; Tie 2,Hill,Vale,0,0.1,1"
    tables = with_schemes(action, branch=branches, gen="Standby,Vale,9,50,0,,,1,1,0", load="Idle,Vale,5,0,0")
    solution = solve_named(tables, f"Out,{taken}; Out,scheme,Remedy; Alone,scheme,Remedy")
    assert solution.values("buses", "vm_pu", "Out") == voltages(solution)
    assert solution.lost_mw("Out") == [0, 0] and not solution.listed("moves", "Out")
    assert solution.values("buses", "vm_pu", "Alone") != voltages(solution)
    solution.verify()


@pytest.mark.parametrize(("scheme", "stage"), [("Remedy,,,,,", "instant"), ("Remedy,Vale,,,0.95,", "settled")])
@pytest.mark.parametrize(("kind", "table", "name"), [("branch", "branch", "Spare"), ("generator", "gen", "Standby")])
def test_what_an_outage_names_stays_out(solve_named, kind, table, name, scheme, stage):
    tables = with_schemes(f"Remedy,{table},{name},status,1,", scheme, branch=SPARE, gen="Standby,Vale,90,99,0,,,1,1,0")
    outages = f"{FIRES}; Tower,branch,North; Tower,{kind},{name}; Tower,scheme,Remedy; Plain,branch,North"
    solution = solve_named(tables, outages, "--settle")
    assert solution.values("buses", "vm_pu", "Tower", stage) == voltages(solution, "Plain")
    assert solution.values("buses", "vm_pu", "North", stage)["Vale"] > 0.96
    solution.verify()


@pytest.mark.parametrize(("change", "expected_mvar"), [("100,add", 30), ("9,scale", 30), ("-100,add", -20)])
def test_a_relative_change_stops_at_the_reactive_limits(solve_named, change, expected_mvar):
    solution = solve_named(with_schemes(f"Remedy,gen,Small,qg,{change}", gen="Small,Vale,9,50,10,-20,30,1,0,1"), FIRES)
    assert solution.values("generators", "q_mvar", "North")["Small"] == pytest.approx(expected_mvar)


@pytest.mark.parametrize(
    ("ends", "band", "fires"),
    [
        ("Hill,Vale", ",120", True),
        ("Vale,Hill", ",120", True),
        ("Vale,Hill", "20,", False),
        ("Vale,Hill", "-120,", True),
        ("Hill,Vale", "-120,", False),
    ],
)
def test_a_trigger_in_mw_has_a_direction_only_with_a_negative_bound(solve_named, ends, band, fires):
    tables = with_schemes(HALVES.format("Relay"), f"Relay,,Third,MW,{band}", branch=f"Third,{ends},0.002,0.05,1")
    assert solve_named(tables, "North,branch,North", "--settle").lost_mw("North", "settled") == [150 * fires, 0]


def test_a_relay_watches_the_line_that_a_scheme_closes(solve_named):
    tables = with_schemes(f"{CLOSES_SPARE}; {HALVES.format('Relay')}", "Remedy,,,,,; Relay,,Spare,,,100", branch=SPARE)
    solution = solve_named(tables, f"{FIRES}; South,branch,South", "--settle")
    assert solution.lost_mw("North", "settled") == [150, 0]
    assert solution.values("devices", "status", "South", "settled") == {"Relay": "held"}


def test_a_bank_that_a_scheme_switches_in_steps(solve_named):
    tables = with_schemes(
        "Remedy,shunt,Bank,status,1,",
        shunt="name,bus,status,regulates,low_pu,high_pu; Bank,Vale,0,1,0.96,1.05",
        shunt_step="shunt,position,b_mvar; Bank,1,30; Bank,2,60; Bank,3,90",
    )
    solution = solve_named(tables, f"{FIRES}; South,branch,South", "--settle")
    assert solution.values("devices", "position", "North", "settled")["Bank"] == 2
    assert solution.values("devices", "status", "South", "settled") == {"Bank": "held"}


def test_the_tap_of_a_spare_transformer_steps(solve_named):
    tables = with_schemes(
        CLOSES_SPARE,
        bus="Low,110,,1,,1",
        branch="Old,Vale,Low,0,0.2,1; Spare,Vale,Low,0,0.05,0",
        load="Works,Low,20,5,1",
        tap="name,branch,position,regulates,end,low,high; Tap,Spare,0,1,to,0.95,1.05",
        tap_step=TAP_STEPS,
    )
    solution = solve_named(tables, FIRES, "--settle")
    assert solution.values("buses", "vm_pu", "North")["Low"] < 0.94
    assert solution.values("buses", "vm_pu", "North", "settled")["Low"] > 0.95


def two_busbars(status):
    """The tap of Own's transformer holds Far, which has a weaker one."""
    return {
        "bus": "Own,110,,1,0.999,1; Far,110,,1,0.999,1",
        "branch": "First,Hill,Own,0,0.02,1; Second,Hill,Far,0,0.3,1",
        "switch": f"name,from_bus,to_bus,status; Coupler,Own,Far,{status}",
        "load": "Works,Far,40,20,1; Homes,Own,20,10,1",
    }


TAP = {
    "tap": "name,branch,position,regulates,regulated_bus,low,high; Tap,First,0,1,Far,0.98,1.05",
    "tap_step": TAP_STEPS,
}


def test_a_tap_is_held_once_its_bus_is_on_neither_side(solve_named):
    solution = solve_named(extended(VALLEY, **two_busbars(1), **TAP), "Split,switch,Coupler", "--settle")
    assert solution.values("buses", "vm_pu", "Split")["Far"] < 0.95
    (tap,) = solution.rows("devices", "Split", "settled")
    assert (tap["status"], tap["position"]) == ("held", 0)


@pytest.mark.parametrize(("status", "names"), [(1, ["Far", "Own", "Vale"]), (0, ["Own", "Vale"])])
def test_violations_are_of_the_buses_that_a_triggered_scheme_leaves(solve_named, status, names):
    tables = with_schemes(f"Remedy,switch,Coupler,status,{1 - status},", "Remedy,Vale,,,0.95,", **two_busbars(status))
    solution = solve_named(tables, "North,branch,North", "--settle")
    assert sorted(row["name"] for row in solution.rows("violations", "North", "settled")) == names


@pytest.mark.parametrize(
    ("actions", "lost_mw"),
    [
        ("load,Works,status,0,; Remedy,load,Solar,status,0,", [50, 80]),
        ("gen,Pump,status,0,", [100, 0]),
        ("gen,Pump,pg,-30,", [70, 0]),
        ("gen,Wind,status,0,", [0, 40]),
        ("load,Works,p,-20,add; Remedy,load,Town,p,15,add", [5, 0]),
    ],
)
def test_each_load_and_unit_is_shed_by_its_own_sign(solve_named, actions, lost_mw):
    units = "Pump,Vale,-100,0,0,,,1,0,1; Wind,Vale,40,40,0,,,1,0,1"
    tables = with_schemes(f"Remedy,{actions}", gen=units, load="Works,Vale,50,0,1; Solar,Hill,-80,0,1")
    solution = solve_named(tables, FIRES)
    assert solution.lost_mw("North") == lost_mw
    assert [row["name"] for row in solution.listed("moves", "North")] == ["Remedy"]


STARTS = "Remedy,gen,Standby,status,1,"
ILLEGAL = {
    "no setpoint": with_schemes(STARTS, gen="Standby,Vale,9,50,0,,,0,1,0"),
    "inverted limits": with_schemes(STARTS, gen="Standby,Vale,9,50,0,50,-50,1,1,0"),
    "shared slope": with_schemes(STARTS)
    | {"gen": "name,bus,pg_mw,pmax_mw,slope_pu,status; Main,Hill,300,2000,0,1; Standby,Hill,0,0,0.02,0"},
    "cancelling loop": with_schemes(CLOSES_SPARE, branch="Spare,Hill,Vale,0,-0.0501,0"),
}


@pytest.mark.parametrize("name", ILLEGAL)
@pytest.mark.parametrize("stage", ["instant", "settled"])
def test_a_state_that_no_snapshot_could_have_is_undetermined(solve_named, name, stage):
    trigger = {"scheme": "name,watched_bus,low; Remedy,Vale,0.95"} if stage == "settled" else {}
    solution = solve_named(ILLEGAL[name] | trigger, f"{FIRES}; South,branch,South", "--settle")
    assert solution.verdict("North", stage)["reason"] == "undetermined"
    assert solution.verdict("South", stage)["status"] == "solved"


def test_a_unit_that_a_scheme_starts_inherits_its_setpoint(solve_named):
    solution = solve_named(with_schemes(STARTS, gen="Standby,Hill,9,50,0,,,0,1,0"), FIRES)
    assert solution.values("generators", "p_mw", "North")["Standby"] > 9
