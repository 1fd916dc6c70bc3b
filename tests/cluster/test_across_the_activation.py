"""What the last release has solved or confirmed keeps its meaning once this program has taken over."""

import pytest
from deployment import Deployment
from named_networks import VALLEY, extended, write_study
from studying import done
from upgrading import again, await_program, from_last_release, install_everywhere, publish, to_next_release

from harness.federation import now, split
from harness.replica import wait_until

# Only this release runs the unit in the bay, whose one link is a tie.
BAY_BEHIND_A_TIE = extended(
    VALLEY,
    branch="Spur,Coast,Bay,0.002,0.03,1",
    gen="Small,Bay,10,100,20,20,20,1,0,1",
) | {"bus": "name,base_kv,reference,area,bay; Hill,400,1,1,; Vale,400,,1,; Coast,400,,2,; Bay,400,,1,1"}


def mvar_of_units(area):
    return [unit["q_mvar"] for unit in area["generators"]]


def test_each_solution_keeps_its_rules_and_a_study_has_the_active_ones(tmp_path):
    upgrade = from_last_release(tmp_path / "installed")
    study = write_study(tmp_path / "study", BAY_BEHIND_A_TIE, "North,branch,North")
    with split(upgrade.old, study, tmp_path / "federation", "--settle").running() as federation:
        own = federation.centers["area-1"]

        def states(replica, snapshot):
            path = f"/v1/solutions/{snapshot}/area"
            keys = [row["key"] for row in replica.get(path)["contingencies"]]
            queries = [f"?contingency={key}&stage={stage}" for key in keys for stage in ("instant", "settled")]
            return [mvar for query in ("", *queries) for mvar in mvar_of_units(replica.get(path + query))]

        def studied():
            name = done(own[0], snapshot=1)["study"]
            return pytest.approx(mvar_of_units(own[0].get(f"/v1/studies/{name}/area")), abs=0.01)

        publish(federation, 1)
        earlier = states(own[0], 1)
        install_everywhere(federation, upgrade.new)
        assert mvar_of_units(own[0].get("/v1/solutions/1/area")) == studied()
        publish(federation, 2)
        await_program(federation.replicas, upgrade.new)
        publish(federation, 3)

        assert states(own[0], 3) != pytest.approx(earlier, abs=1)
        assert mvar_of_units(own[0].get("/v1/solutions/3/area")) == studied()
        for replica in own:
            assert states(replica, 1) == pytest.approx(earlier, abs=1e-6)
            assert states(replica, 2) == pytest.approx(earlier, abs=0.01)


def test_a_snapshot_that_some_have_submitted_before_is_published_after(study, tmp_path):
    upgrade = from_last_release(tmp_path / "installed")
    with split(upgrade.old, study, tmp_path / "federation", "--deadline", 300).running() as federation:
        install_everywhere(federation, upgrade.new)
        *early, late = federation.one_per_center()
        files, measured_at = federation.snapshot_files(1), now()
        for replica in early:
            replica.submit(2, measured_at, files[replica.center])
        publish(federation, 1)
        await_program(federation.replicas, upgrade.new)
        again(lambda: late.submit(2, measured_at, files[late.center]))
        assert {again(lambda at=each: at.outcome(2))["state"] for each in federation.replicas} == {"published"}


def test_every_replica_gets_the_next_releases_messages_only_after_it(study, tmp_path):
    upgrade = to_next_release(tmp_path / "installed")
    with Deployment(upgrade.old, study, tmp_path, "--replicas", 1).running() as federation:

        def have_new_form():
            return {"new_form_received" in federation.log(each) for each in federation.replicas}

        install_everywhere(federation, upgrade.new)
        assert have_new_form() == {False}
        publish(federation, 1)
        await_program(federation.replicas, upgrade.new)
        publish(federation, 2)
        wait_until(lambda: have_new_form() == {True}, "all get the new form")
