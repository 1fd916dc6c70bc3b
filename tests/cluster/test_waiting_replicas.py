"""A standby may wait for months, while its program and its settings are replaced."""

import shutil

from namespaces import in_namespaces
from test_two_sites import TwoSites
from upgrading import choose

from harness.federation import Program
from harness.replica import wait_until


@in_namespaces
def test_a_standby_serves_though_its_program_was_replaced_while_it_waited(program, tmp_path):
    installed = Program(shutil.copy(program.path, tmp_path / "tieline"))
    with TwoSites(program, tmp_path).running() as sites:
        for standby in sites.standbys:
            choose(standby, installed)
        sites.start(sites.standbys)
        sites.must_publish(1)
        sites.await_readiness()
        shutil.copy(program.path, tmp_path / "new").replace(installed.path)
        sites.kill(*sites.primary)
        assert sites.take_over().returncode == 0
        wait_until(lambda: all(each.is_healthy() for each in sites.standbys), "the standbys serve")
        sites.publish_from_the_backup(2)
