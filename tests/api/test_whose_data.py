"""The check against measurements blames a center only for its own data, and clears it only with cause."""

from scene import TOWN
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE


def test_a_neighbours_error_leaves_a_sound_center_balanced(stage):
    tables = {
        "bus": [row.replace("Vale,220,2", "Vale,220,1") for row in TOWN["bus"]],
        "branch": ["name,from_bus,to_bus,x_pu", "Line,Hill,Vale,0.04", "A,Vale,Town,0.01", "B,Vale,Farm,0.01"],
        "gen": ["name,bus,pg_mw,pmax_mw,regulates", "Dam,Hill,200,2000,1", "Wind,Town,450,450,0"],
        "load": ["name,bus,p_mw,q_mvar,p_current", "Mill,Vale,40,15,0", "Homes,Town,500,0,1", "Barn,Farm,60,0,0"],
    }
    scene = stage(tables, [], "--slack", "reference")
    scene.publish()
    measured = [f"branch,{tie['name']},p_measured,{tie['p_mw']}" for tie in scene.read(2)["ties"]]
    for error in (["load,1,p,400", "load,1,q,150"], ["branch,B,status,0"]):
        scene.publish({1: error, 2: measured})
        assert scene.read(2)["fit"]["status"] == "differs"
    scene.publish({2: [*measured, "load,2,p,580"]})
    assert scene.read(2)["fit"]["status"] == "unbalanced"


def test_a_small_imbalance_that_explains_the_difference_is_told(stage):
    buses = [Bus(1, REFERENCE, pd=1000), Bus(2, PV, pd=20000)]
    network = Network(buses, [Unit(1, 1100, 9000), Unit(2, 19900, 25000)], [Line(x=0.01)])
    scene = stage(network, [], "--slack", "reference")
    scene.publish({1: ["branch,1,p_measured,100"], 2: ["branch,1,p_measured,-100", "bus,2,pd,20200"]})
    assert "would export 200 MW less" in scene.read(2)["fit"]["warning"]
    assert "add up" in scene.read(1)["fit"]["warning"]
