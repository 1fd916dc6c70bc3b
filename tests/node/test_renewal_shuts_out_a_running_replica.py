"""While certificates are renewed in turn, the replica whose turn has not come goes on serving."""

from deployment import Deployment
from open_bugs import promised, within
from tiny import Network


def test_a_sibling_that_is_slow_to_connect_keeps_its_key(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        first, second, last = federation.centers["area-1"]
        program.succeed("renew", federation.center_folder("area-1"))
        federation.kill(first)
        federation.restart([first])
        federation.await_in_step("area-1")
        last.pause()
        federation.kill(second)
        federation.restart([second])
        last.resume()
        is_retired = within(12, lambda: "certificate_retired peer=area-1/2" in federation.log(second))
        promised(not is_retired, "its key was retired while it ran")
        federation.must_publish(1, federation.one_per_center(2))
