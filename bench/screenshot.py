"""Takes the picture of the console that the docs show: area-8 of the default synthetic study."""

import argparse
import base64
import tempfile
from pathlib import Path

from selenium.webdriver.common.by import By

from harness.browser import chromium
from harness.federation import Program, split
from harness.replica import wait_until

SNAPSHOTS = 7


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.screenshot", description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("picture", type=Path)
    options, split_options = parser.parse_known_args()
    program = Program(options.program.resolve())
    with tempfile.TemporaryDirectory() as name:
        study = Path(name, "study")
        program.succeed("synth", study, "--snapshots", SNAPSHOTS)
        with split(program, study, Path(name, "federation"), *split_options).running() as federation:
            program.succeed("replay", federation.folder, "--period", 2)
            replica = federation.centers["area-8"][0]
            with chromium() as browser:
                browser.get(f"{replica.url}/#token={replica.token}")
                wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#map .corridor"), "the map is drawn")
                # These replicas share one disk and cycle every 2 s, so they forecast that it will soon be full.
                for banner in browser.find_elements(By.XPATH, "//*[@id='alarms']/p[contains(., 'disk will be full')]"):
                    browser.execute_script("arguments[0].remove()", banner)
                page = browser.find_element(By.TAG_NAME, "body").rect | {"scale": 1}
                page["height"] = browser.find_element(By.ID, "unsolved").rect["y"]
                whole = browser.execute_cdp_cmd("Page.captureScreenshot", {"captureBeyondViewport": True, "clip": page})
    options.picture.write_bytes(base64.b64decode(whole["data"]))


if __name__ == "__main__":
    main()
