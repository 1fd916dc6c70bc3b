"""Faults of the database that are aimed at what SQLite's own checks take wrongly."""

from __future__ import annotations

import time

from history.episode import RECOVERY_S
from history.machines import Machine
from history.mishaps import EXIT_S, Mishaps, failing_reads
from history.record import now_s
from history.write_ahead_log import PAGE, hidden_mixtures

SET_ASIDE = "is set aside"


class DatabaseMishaps(Mishaps):
    def unreadable_page(self) -> None:
        """For one start of every replica of one center. The file opens, and its check calls that page corrupt."""
        center = self._strike(self._lose_center(), Machine.stop)
        for machine in center:
            logged = len(machine.log())
            offset = PAGE * self._draw.randrange(1, (machine.data / "rows.db").stat().st_size // PAGE)
            machine.start(environment=failing_reads(ROWS_FAIL_FROM=str(offset)))
            code = machine.await_exit(EXIT_S)
            if code != 1 or SET_ASIDE in machine.log()[logged:]:
                self._fault.complaints.append(f"{machine.node.name} took a failed read for damage: exit code {code}")
        self._strike(center, Machine.start)
        self._replace_the_others(center[:1])

    def hidden_mixture_of_pages(self) -> None:
        """Damage after a checkpoint, just where it leaves sound pages that hold the rows of no moment."""
        victims = self._minority()
        spared, give_up_s = victims, now_s() + RECOVERY_S
        while spared and now_s() < give_up_s:
            time.sleep(self._draw.uniform(1, 3))
            logged = {victim: len(victim.log()) for victim in self._strike(spared, Machine.kill)}
            spared = [victim for victim in logged if not self._mix_pages(victim)]
            self._await_health(self._strike(logged, Machine.start))
            for victim, length in logged.items():
                if victim not in spared and SET_ASIDE not in victim.log()[length:]:
                    self._fault.complaints.append(f"{victim.node.name} serves from a mixture of old and new pages")
        if spared == victims:
            self._fault.complaints.append(f"no log gave a mixture of pages in {RECOVERY_S} s")
        self._replace_the_others(victims)

    def _mix_pages(self, machine: Machine) -> bool:
        """Takes the disk back to just after a checkpoint, and flips a bit there. False if no moment will do."""
        file, log = machine.data / "rows.db", machine.data / "rows.db-wal"
        content = bytearray(log.read_bytes())
        worst = max(hidden_mixtures(file.read_bytes(), bytes(content)), key=lambda each: each.lost_rows, default=None)
        if worst is None:
            return False
        content[self._draw.choice(worst.last_commit)] ^= 1 << self._draw.randrange(8)
        file.write_bytes(worst.file)
        log.write_bytes(content[: worst.last_commit.stop])
        return True
