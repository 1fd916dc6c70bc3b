"""A call for a study is repeated after its center has restarted, as when the first answer was lost."""

from deployment import Deployment
from open_bugs import promised, within
from studying import outcome
from tiny import Network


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
