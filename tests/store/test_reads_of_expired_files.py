"""What has expired is not lost, even while no majority can say that it has expired."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

from test_files_on_one_disk import SHORT_DETAIL, deploy, outage_state
from test_replaced_archives import submit_other_readings

from harness.replica import wait_until


def test_expired_detail_is_not_called_lost_while_siblings_start(program, tmp_path):
    federation = deploy(program, tmp_path)
    reader, *siblings = center = federation.centers["area-1"]
    for replica in center:
        replica.settings.write_text(replica.settings.read_text() + SHORT_DETAIL)
    with federation.running():
        federation.must_publish(1)
        path, over = outage_state(reader, 1), Event()
        submit_other_readings(federation, 2)
        wait_until(lambda: all(each.call("GET", path).status == 410 for each in center), "it has expired")

        def read():
            told = set()
            while not over.wait(0.005):
                told.add(reader.call("GET", path).json()["message"])
            return told

        with ThreadPoolExecutor() as pool:
            reads = [pool.submit(read) for _ in range(4)]
            try:
                for _ in range(5):
                    federation.kill(*siblings)
                    federation.restart(siblings)
            finally:
                over.set()
        told = set().union(*(each.result() for each in reads))
        assert len(told) > 1
        assert [message for message in told if "lost" in message] == []
