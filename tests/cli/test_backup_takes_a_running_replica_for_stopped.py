"""Only the folder's lock shows that a replica has stopped. One that gives no answer may have missed anything."""

from deployment import Deployment
from namespaces import in_namespaces
from open_bugs import promised
from wide_area import WideArea


def test_a_paused_replica_is_not_backed_up(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        replica.pause()
        try:
            result = program.run("backup", "--config", replica.settings, tmp_path / "backup")
        finally:
            replica.resume()
        promised(result.returncode == 1 and "may lack what its center has saved" in result.stderr, result)


@in_namespaces
def test_a_replica_that_listens_at_all_addresses_is_asked_for_its_health(program, study, tmp_path):
    federation = WideArea(program, study, tmp_path)
    replica = federation.replicas[0]
    replica.set("http", f"0.0.0.0:{replica.url.rpartition(':')[2]}")
    with federation.running():
        result = program.run("backup", "--config", replica.settings, tmp_path / "backup")
        promised((result.returncode, result.stderr) == (0, ""), result)
