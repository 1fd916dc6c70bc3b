"""A replica starts without a dead sibling after a reboot, but not on another machine. /sys/class/net is a mock."""

from deployment import Deployment, synth
from namespaces import in_namespaces

from harness.replica import wait_until

PERMANENT, RANDOM = 0, 1


def plug_in(folder, name, address, kind):
    card = folder / "net" / name
    (card / "device").mkdir(parents=True, exist_ok=True)
    (card / "address").write_text(f"02:00:00:00:00:{address:02x}\n")
    (card / "addr_assign_type").write_text(f"{kind}\n")


def with_mocked_cards(program, folder):
    federation = Deployment(program, synth(program, folder, "--areas 3 --buses 90 --ties 6 --contingencies 3"), folder)
    replica = federation.replicas[0]
    mount = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /sys/class/net && exec "$@"', str(folder / "net")]
    replica.command = [*mount, *replica.command]
    return federation


def starts_without_a_sibling(federation, change):
    """Or else it waits, and says that it has moved."""
    replica, _, dead = federation.centers["area-1"]
    federation.restart([dead] if dead.has_ended() else [])
    federation.await_in_step("area-1")
    federation.kill(replica, dead)
    change()
    federation.start([replica])

    def has_moved():
        try:
            return "another machine" in replica.call("GET", "/v1/health").json().get("message", "")
        except OSError:
            return False

    wait_until(lambda: replica.is_healthy() or has_moved(), "it serves, or says why not")
    return replica.is_healthy()


@in_namespaces
def test_a_drawn_address_makes_no_move_and_a_lasting_one_does(program, tmp_path):
    plug_in(tmp_path, "eno1", 1, PERMANENT)
    plug_in(tmp_path, "usb0", 2, RANDOM)
    with with_mocked_cards(program, tmp_path).running() as federation:
        assert starts_without_a_sibling(federation, lambda: plug_in(tmp_path, "usb0", 3, RANDOM))
        assert not starts_without_a_sibling(federation, lambda: plug_in(tmp_path, "eno1", 4, PERMANENT))


@in_namespaces
def test_nor_does_an_upgrade_from_a_release_that_counted_every_card(program, tmp_path):
    """Such a release named the host as today's program does if both addresses are lasting."""
    plug_in(tmp_path, "eno1", 1, PERMANENT)
    plug_in(tmp_path, "usb0", 2, PERMANENT)
    with with_mocked_cards(program, tmp_path).running() as federation:
        assert starts_without_a_sibling(federation, lambda: plug_in(tmp_path, "usb0", 2, RANDOM))


@in_namespaces
def test_a_clone_is_told_apart_though_its_only_address_is_drawn(program, tmp_path):
    plug_in(tmp_path, "eth0", 1, RANDOM)
    with with_mocked_cards(program, tmp_path).running() as federation:
        assert not starts_without_a_sibling(federation, lambda: plug_in(tmp_path, "eth0", 2, RANDOM))
