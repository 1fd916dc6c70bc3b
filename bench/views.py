"""Times what an operator opens at the largest center of a study: commands, HTTP and Python reads, and the console."""

from __future__ import annotations

import argparse
import sys
from collections.abc import Iterator
from pathlib import Path

from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

from bench.cli import add_study_options, rules_of, run_command, study_folder
from bench.commands import TURNS, Step, Tour, largest_center
from bench.measure import Figures
from harness.browser import chromium
from harness.federation import Program, split
from harness.replica import PATIENCE_S


class Views(Tour):
    def steps(self) -> Iterator[Step]:
        self.center = largest_center(self.federation)
        self.run("replay", self.federation.folder, "--count", len(TURNS), "--period", 0)
        with self.client() as client:
            yield from self.reading(client)
        yield Step("show --area, ten rows", lambda turn: self.run("show", self.center, turn, "--area"))
        replica = self.federation.centers[self.center.name][0]
        with chromium() as browser:

            def open_console(_: int) -> None:
                browser.get(f"{replica.url}/#token={replica.token}")
                heading = browser.find_element(By.ID, "solution")
                WebDriverWait(browser, PATIENCE_S, 0.01).until(lambda _: f"Solution {len(TURNS)}," in heading.text)

            yield Step("console", open_console, before=lambda: browser.get("about:blank"))


def measure(arguments: argparse.Namespace, scratch: Path) -> Figures:
    program = Program(arguments.tieline.resolve())
    study, views = study_folder(program, arguments.study, scratch), Views(program, scratch, (), ())
    options = *rules_of(arguments).split_options(), *arguments.split
    views.federation = split(program, study, scratch / "federation", *options)
    with views.federation.running():
        return {f"{name}, ms": 1000 * cost.wall_s for name, cost in views.measure().items()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python3 -m bench.views", description=__doc__)
    add_study_options(parser, "--areas", "--contingencies", "--deadline")
    sys.exit(run_command(parser, measure))
