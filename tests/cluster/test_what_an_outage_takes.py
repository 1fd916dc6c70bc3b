"""An outage of a named model takes what it names, and no more load than there is."""

from steps import publish

from harness.federation import Federation

MODEL = """tieline model,1
base_mva,100
[bus]
name,base_kv,reference,area,hidden
High,400,1,1,
Middle,220,,1,
Low,20,,1,
Star,400,,1,1
Coast,400,,2,
[transformer]
name
T
[branch]
name,from_bus,to_bus,x_pu,transformer
T high,High,Star,0.02,T
T middle,Middle,Star,0.02,T
T low,Low,Star,0.02,T
Parallel,High,Middle,0.05,
Tie,High,Coast,0.03,
[gen]
bus,pg_mw,pmax_mw
High,100,900
[load]
name,bus,p_mw
Town,Middle,80
Works,Low,20
Port,Coast,50
"""


def lost_load_mw(program, folder, outage, tables=""):
    """None if the files are refused."""
    (study := folder / "study").mkdir()
    (study / "case.csv").write_text(f"{MODEL}{tables}[end]\n")
    (study / "contingencies.csv").write_text(f"id,kind,element\n{outage}")
    federation = Federation(program, folder / "federation")
    if program.run("split", study, federation.folder, "--replicas", 1).returncode == 2:
        return None
    with federation.running():
        publish(federation, 1)
        return sum(loss["lost_load_mw"] for loss in federation.replicas[0].get("/v1/solutions/1/area")["losses"])


def test_an_outage_takes_a_whole_transformer_or_the_one_winding_that_it_names(program, tmp_path_factory):
    assert lost_load_mw(program, tmp_path_factory.mktemp("probe"), "Fault,transformer,T\n") == 20
    assert lost_load_mw(program, tmp_path_factory.mktemp("probe"), "Fault,branch,T high\n") == 0


def test_a_negative_scale_sheds_no_more_than_the_load(program, tmp_path):
    scheme = "[scheme]\nname\nShed\n[action]\nscheme,table,element,field,value,operation\nShed,load,Town,p,-0.2,scale\n"
    lost_mw = lost_load_mw(program, tmp_path, "Fault,branch,Parallel\nFault,scheme,Shed\n", scheme)
    assert lost_mw == 80
