"""What a scheme does depends neither on the borders nor on the order of an outage's rows."""

from named_networks import VALLEY, extended


def isle_in(area):
    return {
        "bus": f"name,base_kv,reference,area; Hill,400,1,1; Vale,400,,1; Coast,400,,{area}; Isle,400,,{area}",
        "branch": "name,from_bus,to_bus,x_pu; Tie,Hill,Coast,0.03; North,Hill,Vale,0.05; Cable,Isle,Coast,0.03",
        "gen": "name,bus,pg_mw,pmax_mw; Main,Hill,60,500; Small,Vale,10,100; Diesel,Isle,50,300",
        "load": "name,bus,p_mw,q_mvar; Farm,Vale,10,1; Port,Coast,60,5; Resort,Isle,50,5",
        "scheme": "name,watched_branch,high; Relay,Cable,50",
        "action": "scheme,table,element,field,value; Relay,branch,Cable,status,0",
    }


def test_the_part_that_a_neighbours_relay_cuts_off_may_survive(solve_named):
    inside, across = (
        solve_named(isle_in(area), "Fault,branch,North; Fault,generator,Main", "--settle") for area in (1, 2)
    )
    assert inside.lost_mw("Fault", "settled") == [70, 70]
    if across.verdict("Fault", "settled")["reason"] != "undetermined":
        lost_mw = across.lost_mw("Fault", "settled")
        assert lost_mw == [70, 70], f"{lost_mw[0]} MW are lost, and 70 without the border"


def test_an_open_switch_fires_no_scheme_in_either_order(solve_named):
    tables = extended(
        VALLEY,
        bus="Bay,400,,1,,",
        switch="name,from_bus,to_bus,status; Breaker,Vale,Bay,0",
        scheme="name; Relief",
        action="scheme,table,element,field,value; Relief,switch,Breaker,status,0; Relief,load,Town,p,200",
    )
    solution = solve_named(tables, "Last,switch,Breaker; Last,scheme,Relief; First,scheme,Relief; First,switch,Breaker")
    assert solution.lost_mw("Last") == [0, 0]
    assert solution.lost_mw("First") == [0, 0], "the outage of an open switch sheds load"
