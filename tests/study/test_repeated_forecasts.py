"""A client that got no answer sends its forecast again."""

from deployment import Deployment
from open_bugs import promised
from studying import HEADER, tomorrow
from tiny import Network

from harness.federation import now


def test_a_second_try_is_confirmed_after_a_new_model(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        federation.must_publish(1)
        (neighbour, owner), evening = federation.replicas, tomorrow()
        rank = owner.get(f"/v1/forecast/rank?for={evening}")["next_rank"]
        forecast = "PUT", f"/v1/forecast?for={evening}&rank={rank}", f"{HEADER}bus,2,pd,110\n".encode()
        owner.succeed(*forecast)

        (owner.folder / "contingencies.csv").write_text("id,kind,element\ntie,branch,1\nend,,\n")
        version = owner.load_model(owner.model())
        federation.submit(2, [neighbour])
        path = f"/v1/snapshots/2?measured_at={now()}&model_version={version}"
        owner.succeed("PUT", path, federation.readings(owner.center))
        assert owner.outcome(2)["state"] == "published"

        answer = owner.call(*forecast)
        promised(answer.status == 200, answer.json())
