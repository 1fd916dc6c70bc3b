"""An importer that runs beside replicas of the last release, and through their upgrade."""

import json
from dataclasses import replace

import pytest
from founding import own_flows, submitted
from importing import Watcher
from raw_records import changed, network, raw
from test_far_ends import TIES, pair
from test_pooled_machines import plant
from test_raw_plants import PLANTS
from test_upgrade import install, protocol
from test_upgrade_from_release import released as released

from harness.federation import now, split
from harness.replica import wait_until


def test_new_forms_wait_for_the_new_protocol(program, released, tmp_path):
    def export(ratio, runs):
        bank = network(transformer=[f"ibus=1 jbus=4 ckt='T' x1_2=0.2 mag2=-0.05 windv1={ratio}"])
        return raw(changed(PLANTS, "generator", f"stat={runs}") | bank)

    (first := tmp_path / "first.raw").write_bytes(export(1.01, 1))
    (plain := tmp_path / "plain.raw").write_bytes(raw(PLANTS | {"generator": PLANTS["generator"][:1]}))
    program.succeed("import", plain, tmp_path / "study")
    program.succeed("import", first, own := tmp_path / "own", "--own")
    federation = split(released, tmp_path / "study", tmp_path / "federation")
    center, listed = federation.folder / "centers/area-1", own / "contingencies.csv"
    with federation.running(), Watcher(program, first, center, tmp_path / "exports", "--outages", listed) as watcher:
        replica, *others = federation.replicas

        def version_of(cycle):
            _, version = submitted(watcher.take(f"{cycle}.raw", export(1 + cycle / 100, cycle % 2)))
            flows = own_flows({"solo": (others[0], watcher)}, cycle)
            assert flows["L-3-4-1"][1] == pytest.approx(flows["L-2-4-1"][1], abs=0.02)
            return version

        assert version_of(1) != version_of(2)
        install(federation, replica, program)
        files = {"case": (own / "model.csv").read_text(), "case_name": "model.csv", "contingencies": listed.read_text()}
        admin = replace(replica, token=(center / "keys/admin.token").read_text().strip())
        version = admin.succeed("POST", "/v1/models", json.dumps(files).encode()).json()["model_version"]
        numbered = files | {"case": files["case"].replace(",regulates,regulated_bus,key", ",plant,regulated_bus,key")}
        assert "protocol version 9" in admin.call("POST", "/v1/models", json.dumps(numbered).encode()).json()["message"]
        admin.hang_up()
        opened = (own / "snapshots/1.csv").read_bytes().replace(b"end,", b"branch,1,open_end,1\nend,")
        assert (
            "protocol version 9"
            in replica.call("PUT", f"/v1/snapshots/3?measured_at={now()}&model_version={version}", opened).json()[
                "message"
            ]
        )
        assert version_of(3) != version_of(4)
        for each in others:
            install(federation, each, program)
        wait_until(lambda: not any(protocol(each)["held_back_by"] for each in federation.replicas), "all are ready")
        version_of(5)
        wait_until(lambda: all(protocol(each)["active"] == 9 for each in federation.replicas), "it is active")
        assert version_of(6) == version_of(7)


def test_older_replicas_get_plants_and_changes_in_forms_that_they_know(program, released, tmp_path):
    case = changed(changed(PLANTS, "generator", "xt=0.1"), "generator", "pb=18", 1)
    (first := tmp_path / "first.raw").write_bytes(raw(case))
    (plain := tmp_path / "plain.raw").write_bytes(raw(PLANTS | {"generator": PLANTS["generator"][:1]}))
    statements = "DECREASE BUS 2 GENERATION BY 8 MW\nDECREASE BUS 2 GENERATION BY 12 MW"
    (listed := tmp_path / "list.con").write_text(f"CONTINGENCY BOTH\n{statements}\nEND\nEND\n")
    program.succeed("import", plain, tmp_path / "study")
    federation = split(released, tmp_path / "study", tmp_path / "federation", "--replicas", 1)
    center = federation.folder / "centers/area-1"
    with federation.running(), Watcher(program, first, center, tmp_path / "exports", "--outages", listed) as watcher:
        submitted(watcher.take("1.raw", raw(case)))
        [replica] = federation.replicas
        assert replica.outcome(1)["state"] == "published"
        [outage] = replica.get("/v1/solutions/1/area")["contingencies"]
        after = replica.get(f"/v1/solutions/1/area?contingency={outage['key']}")
    units = {unit["name"]: unit for unit in after["generators"]}
    assert units["B2-G1"]["p_mw"] == pytest.approx(0)
    assert units["B2-G1"]["q_mvar"] == pytest.approx(units["B3-G1"]["q_mvar"] + units["B3-G2"]["q_mvar"], abs=0.5)


def test_far_ends_and_pools_wait_for_it_too(program, released, tmp_path):
    (plain := tmp_path / "plain.raw").write_bytes(raw(PLANTS | {"generator": PLANTS["generator"][:1]}))
    program.succeed("import", plain, tmp_path / "study")
    exports = {"raw": (pair(TIES["charged line"]), ["--area", "1"]), "zip": (plant(is_open=False), [])}
    for suffix, (content, options) in exports.items():
        (first := tmp_path / f"first.{suffix}").write_bytes(content)
        program.succeed("import", first, own := tmp_path / f"own-{suffix}", "--own", *options)
        federation = split(released, tmp_path / "study", tmp_path / suffix, "--replicas", 1)
        places = federation.folder / "centers/area-1", tmp_path / f"exports-{suffix}"
        options += ["--outages", own / "contingencies.csv"]
        with federation.running(), Watcher(program, first, *places, *options) as watcher:
            submitted(watcher.take(f"1.{suffix}", content))
            assert federation.replicas[0].outcome(1)["state"] == "published"
