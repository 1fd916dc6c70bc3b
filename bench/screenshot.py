"""Takes the picture of the console that the docs show: area-8 of the default synthetic study."""

import argparse
import base64
import json
import tempfile
from pathlib import Path

from selenium.webdriver.common.by import By

from harness.browser import chromium
from harness.federation import Program, split
from harness.replica import Replica, wait_until

SNAPSHOTS = 3


def acknowledge_some(replica: Replica) -> None:
    seen = replica.get("/v1/constraints")
    ids = [row["id"] for row in seen["constraints"] if row["alarm"]]
    body = {"snapshot": seen["snapshot"], "note": "Redispatch is ready", "constraints": ids[2:]}
    replica.succeed("PUT", "/v1/constraints/acknowledgement", json.dumps(body).encode())


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.screenshot", description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("picture", type=Path)
    parser.add_argument("--own-disk", default="/dev/shm", help="for the replica that is shown; it needs room for weeks")
    options, split_options = parser.parse_known_args()
    program = Program(options.program.resolve())
    with tempfile.TemporaryDirectory() as name, tempfile.TemporaryDirectory(dir=options.own_disk) as own_disk:
        study = Path(name, "study")
        program.succeed("synth", study, "--snapshots", SNAPSHOTS)
        federation = split(program, study, Path(name, "federation"), *split_options)
        # On one disk with all the others, it would rightly warn that the disk will soon be full.
        (federation.folder / "centers/area-8/data").mkdir()
        (federation.folder / "centers/area-8/data/replica-0").symlink_to(own_disk)
        with federation.running():
            replica = federation.centers["area-8"][0]
            for snapshot in range(1, SNAPSHOTS + 1):
                federation.publish(snapshot, federation.snapshot_files(snapshot))
                if snapshot == SNAPSHOTS - 1:
                    acknowledge_some(replica)
            with chromium() as browser:
                browser.get(f"{replica.url}/#token={replica.token}")
                wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#tiles div"), "the solution is shown")
                browser.find_element(By.ID, "horn").click()
                page = browser.find_element(By.TAG_NAME, "body").rect | {"scale": 1}
                page["height"] = browser.find_element(By.ID, "causes").rect["y"]
                whole = browser.execute_cdp_cmd("Page.captureScreenshot", {"captureBeyondViewport": True, "clip": page})
    options.picture.write_bytes(base64.b64decode(whole["data"]))


if __name__ == "__main__":
    main()
