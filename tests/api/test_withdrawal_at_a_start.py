"""A replica that has only just started confirms a withdrawal, and then loses its disk."""

from contextlib import suppress

from namespaces import in_namespaces
from open_bugs import promised
from tiny import Network
from wide_area import WideArea

from harness.replica import wait_until


@in_namespaces
def test_its_entry_is_in_the_audit_log(program, tmp_path):
    """The siblings are so far apart that the lists of tokens agree long before the store has caught up."""
    with WideArea(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        starting, sibling, _ = federation.centers["area-1"]
        starting.succeed("PUT", "/v1/tokens/anna", b"a" * 32)
        federation.set_apart(0.05, siblings_too=True)
        federation.kill(starting)
        federation.start([starting])

        def confirms():
            with suppress(OSError):
                return starting.call("DELETE", "/v1/tokens/anna").status == 200

        wait_until(confirms, "the withdrawal is confirmed")
        federation.wipe(starting)
        calls = [(each["call"], each["status"]) for each in sibling.get("/v1/audit?subject=tokens")["entries"]]
        promised(("DELETE /v1/tokens/anna", 200) in calls, f"the log has only {calls}")
