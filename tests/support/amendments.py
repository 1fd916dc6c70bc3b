"""The steps of an amendment, for a `Deployment`."""

import json
import re
from contextlib import suppress

from harness.replica import wait_until


def write_cards(deployment):
    folders = [deployment.center_folder(center) for center in deployment.centers]
    for folder in folders:
        deployment.program.succeed("card", folder)
    return [folder / "card.toml" for folder in folders]


def draft_command(deployment, cards, out, *options):
    return "federate", *cards, "--amend", deployment.charter, "--out", out, *options


def approve(deployment, center, draft):
    return deployment.program.run("approve", deployment.center_folder(center), draft)


def await_adoption(draft, replicas):
    revision = int(re.findall(r"(?m)^revision = (\d+)", draft.read_text())[0])

    def serves(replica):
        with suppress(OSError, json.JSONDecodeError):
            return replica.call("GET", "/v1/status").json().get("revision") == revision and replica.is_healthy()

    wait_until(lambda: all(map(serves, replicas)), f"the replicas serve under revision {revision}")


def amend(deployment, cards, draft, running=()):
    """Drafts it, has every center approve it, and waits for the running replicas, by default all."""
    deployment.program.succeed(*draft_command(deployment, cards, draft))
    for center in deployment.centers:
        result = approve(deployment, center, draft)
        assert result.returncode == 0, result
    await_adoption(draft, running or deployment.replicas)


def change_authority(deployment, center, draft, running):
    """Up to the new certificates, with which that center's replicas restart."""
    cards = write_cards(deployment)
    deployment.program.succeed("renew", deployment.center_folder(center), "--authority")
    amend(deployment, cards, draft, running)
    deployment.program.succeed("renew", deployment.center_folder(center))
    deployment.kill(*deployment.centers[center])
    deployment.restart(deployment.centers[center])
