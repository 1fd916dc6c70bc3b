"""A federation that has never run 0.7.0 has none of that release's limits, in whatever order its centers start."""

import json

from deployment import Deployment
from raw_records import network
from test_lost_in_import import study_of

from harness.replica import wait_until

BUSES = range(1, 5)
RING = network(
    bus=[f"ibus={bus} baskv=230 area={bus} ide={3 if bus == 1 else 2}" for bus in BUSES],
    load=[f"ibus={bus} pl=100" for bus in BUSES],
    generator=[f"ibus={bus} pg=100 pt=300 pb=0" for bus in BUSES],
    acline=[f"ibus={bus} jbus={bus % 4 + 1} xpu=0.1" for bus in BUSES],
)


class LastCenterLate(Deployment):
    def up(self):
        self.restart(self.replicas[:-1])
        self.restart(self.replicas[-1:])


def registered(replica):
    files = {"case": "model.csv", "contingencies": "contingencies.csv"}
    body = json.dumps({key: (replica.folder / name).read_text() for key, name in files.items()})
    return replica.call("POST", "/v1/models", body.encode()).json()


def test_a_new_federation_takes_its_imported_model(program, tmp_path):
    (listed := tmp_path / "list.con").write_text("CONTINGENCY SHED\nDECREASE BUS 1 LOAD BY 20 MW\nEND\nEND\n")
    study = study_of(program, tmp_path, RING, "--outages", listed)
    with LastCenterLate(program, study, tmp_path, "--replicas", 1).running() as federation:
        # The first center may learn of the last one's seat a moment later.
        wait_until(lambda: "model_version" in registered(federation.replicas[0]), "the model is taken")
