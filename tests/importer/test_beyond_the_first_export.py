"""An imported model in a study, and after its center has been restored."""

import json
import shutil
import subprocess

import pytest
import raw_case
from founding import OwnCenter, founded, own_flows, submitted
from importing import published
from open_bugs import promised

from harness.replica import PATIENCE_S

WIND_PARK = """import sys, pandapower as pp
net = pp.create_empty_network()
pp.create_buses(net, 2, 380)
pp.create_gen(net, 0, 100, 1.02, slack=True, min_p_mw=0, max_p_mw=500)
pp.create_sgen(net, 1, 300)
pp.create_load(net, 1, 400, 20)
pp.create_line_from_parameters(net, 0, 1, 50, 0.03, 0.25, 14, 0.45)
pp.to_json(net, sys.argv[1])
"""


def test_a_unit_of_fixed_output_keeps_what_a_study_gives_it(program, tmp_path):
    subprocess.run([program.importers_python, "-c", WIND_PARK, tmp_path / "net.json"], check=True, timeout=PATIENCE_S)
    program.succeed("import", tmp_path / "net.json", tmp_path / "study")
    with published(program, tmp_path / "study") as federation:
        study = program.succeed("study", federation.folder, "--set", "gen,sgen 0,pg,50", "--base-case", "--json")
    [made_mw] = [unit["p_mw"] for unit in json.loads(study)["area"]["generators"] if unit["name"] == "sgen 0"]
    promised(made_mw == pytest.approx(50), f"it makes {made_mw} MW")


def test_a_running_importer_goes_on_after_a_restore_has_lost_its_model(program, tmp_path):
    (file := tmp_path / "case.raw").write_text(raw_case.raw(33))
    extended = raw_case.raw(33).replace("\n1,3,'B '", "\n1,3,'N',0,0.3\n1,3,'B '").encode()
    federation = OwnCenter(program, tmp_path / "solo/FED")
    backup = "--config", federation.folder / "centers/solo/replica-0.toml", tmp_path / "backup"
    with founded(program, tmp_path, {"solo": file}) as centers:
        replica, watcher = centers["solo"]
        submitted(watcher.take("1.raw", file.read_bytes()))
        own_flows(centers, 1)
        program.succeed("backup", *backup)
        submitted(watcher.take("2.raw", extended))
        federation.kill(replica)
        shutil.rmtree(replica.data_dir)
        program.succeed("restore", *backup)
        try:
            federation.restart([replica])
            verdict = watcher.take("3.raw", extended)
        finally:
            federation.down()
    promised("submitted snapshot 3" in verdict, verdict)
