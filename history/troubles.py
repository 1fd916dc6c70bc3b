"""One member's ordinary troubles. With `--studies`, each other center must have an estimate in every cycle of them."""

from __future__ import annotations

import time

from history.episode import Episode
from history.machines import Machine


class Troubles(Episode):
    def _trouble(self, *steps: str, center: str | None = None) -> None:
        center = center or self._draw.choice(list(self._centers))
        self._fault.owes_estimates = [(center, each) for each in self._workload.trouble(center, steps)]

    def silent_feed(self) -> None:
        self._trouble("withheld", "withheld")

    def bad_feed(self) -> None:
        self._trouble("measured apart", "overloaded")

    def feed_an_id_ahead(self) -> None:
        """Its deadline falls before the others submit, so they are named. In the end it skips the ID it has sent."""
        self._excuse_all()
        self._fault.still_serving = list(self._centers)
        self._trouble("an ID ahead", "an ID ahead", "withheld")

    def restart_beside_a_dark_center(self) -> None:
        """Then only the others' disks have its equivalent."""
        dark = self._strike(self._lose_center(), Machine.kill)
        time.sleep(self._deadline_s / 2)
        self._excuse_all()
        self._await_health(self._strike(self._others(dark), Machine.kill, Machine.start))
        self._trouble("withheld", "withheld", center=dark[0].node.center)
