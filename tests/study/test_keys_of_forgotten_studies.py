"""A call for a study is repeated after its center has restarted, as when the first answer was lost."""

import sqlite3
from contextlib import closing

from deployment import Deployment
from open_bugs import promised, within
from studying import done, outcome
from tiny import Network

from harness.replica import wait_until


def test_the_repeated_call_gets_a_final_answer(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        center, call = federation.centers["area-1"], ("POST", "/v1/studies?key=a", b'{"snapshot": 1}')
        federation.must_publish(1)
        study = center[0].succeed(*call).json()["study"]
        assert {outcome(each, study)["state"] for each in center} == {"done"}
        federation.kill(*center)
        federation.restart(center)

        def is_run_or_refused():
            answer = center[0].call(*call)
            if answer.status >= 400:
                return answer.status < 500
            return center[0].call("GET", f"/v1/studies/{answer.json()['study']}?wait=100").json().get("state") == "done"

        promised(within(10, is_run_or_refused), "a healthy center neither runs the study nor refuses it")


def test_a_forgotten_study_leaves_only_a_few_small_rows(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        replica = federation.replicas[0]
        federation.must_publish(1)
        study = done(replica, snapshot=1)["study"]
        federation.must_publish(2)
        replica.settings.write_text(f"{replica.settings.read_text()}[retention]\nsolution_hours = 0.0001\n")
        federation.kill(replica)
        federation.restart([replica])
        wait_until(lambda: replica.call("GET", "/v1/solutions/1/area").status == 410, "its snapshot is erased")
        assert replica.call("GET", f"/v1/studies/{study}").status == 404
    with closing(sqlite3.connect(f"{replica.data_dir}/rows.db")) as rows:
        left = [len(key + value) for key, value in rows.execute("SELECT key, value FROM rows") if b"study-" in key]
    assert 0 < sum(left) < 1000, left
