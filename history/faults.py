"""Seeded faults. Each says what it excuses, and none breaks the assumption of P6."""

from __future__ import annotations

import random
import time
from collections.abc import Iterator
from contextlib import contextmanager

from history.episode import CLOCK_ERRORS_S, Episode
from history.impostor import Impostor
from history.machines import Machine, lose_packets
from history.record import DECISION_S, now_s

DETOUR_S = 2
AIMED_STRIKES = 8
READABLE_S = 15
"""How long a replica may take from its restart to its first `latest`."""


class Faults(Episode):
    def kill_minority(self) -> None:
        self._strike(self._minority(), Machine.kill)
        self._hold()

    def pause_minority(self) -> None:
        self._strike(self._minority(), Machine.pause)
        self._hold()

    def _pause_mid_solve(self, turn: int) -> list[Machine]:
        """Turn by turn, later in a snapshot's life. A minority has the combiner a third of the time or more."""
        victims = self._minority()
        latency_s = self._workload.await_submissions()
        time.sleep(latency_s * (turn + self._draw.random()) / AIMED_STRIKES)
        self._strike(victims, Machine.pause)
        self._fault.aimed_s.append(now_s())
        return victims

    def kill_mid_solve(self) -> None:
        for turn in range(AIMED_STRIKES):
            victims = self._strike(self._pause_mid_solve(turn), Machine.kill, Machine.start)
            self._await_health(victims)

    def pause_mid_solve(self) -> None:
        """They wake beside those that took over, or in the next snapshot, with their old messages still to send."""
        for turn in range(AIMED_STRIKES):
            victims = self._pause_mid_solve(turn)
            if self._draw.random() < 0.5:
                time.sleep(self._draw.uniform(0.05, 0.4))
            else:
                time.sleep(self._workload.await_submissions() * self._draw.random())
            self._strike(victims, Machine.resume)

    def restart_in_turn(self) -> None:
        """As for an upgrade, in every center at once."""
        for machines in zip(*self._centers.values(), strict=True):
            self._await_health(self._strike(machines, Machine.stop, Machine.start))

    def crash_loop(self) -> None:
        victims = self._minority()
        for _ in range(8):
            self._strike(victims, Machine.kill, Machine.start)
            time.sleep(self._draw.uniform(0.01, 0.5))

    def cut_minority(self) -> None:
        self._cut(victims := self._minority(), self._all)
        self._hold(alone=victims)

    def cut_minority_one_way(self) -> None:
        victims = self._minority()
        senders, receivers = self._draw.sample([victims, self._others(victims)], 2)
        self._cut(senders, receivers, both_ways=False)
        self._fault.struck = [victim.node.name for victim in victims]  # Whichever way, the others keep their majority.
        self._hold(alone=victims)

    def cut_inside_centers(self) -> None:
        """A minority of each center loses its siblings, and still reaches the other centers."""
        for victim in (victims := self._minority()):
            self._cut([victim], self._centers[victim.node.center])
        self._hold(alone=victims)

    def cut_minority_from_other_centers(self) -> None:
        for victim in self._minority():
            self._cut([victim], self._others(self._centers[victim.node.center]))
        self._hold()

    def cut_minority_from_one_center(self) -> None:
        """Each still reaches a quorum, so it cannot tell that the fault is its own."""
        for victim in self._minority():
            others = [group for center, group in self._centers.items() if center != victim.node.center]
            self._cut([victim], self._draw.choice(others))
        self._hold()

    def lossy_network(self) -> None:
        self._strike(self._all)
        lose_packets(1)
        time.sleep(self._deadline_s)

    def impostor(self) -> None:
        """It takes a replica's place, certified by a stranger, and then by another center."""
        center, other = self._draw.sample(list(self._centers), 2)
        (victim,) = self._strike([self._draw.choice(self._centers[center])], Machine.kill)
        for signer in (None, other):
            self._fault.intrusions += Impostor(victim, signer).intrude(seconds=2)

    def empty_disks(self) -> None:
        self._then_lose_others(self._strike(self._minority(), Machine.kill, Machine.empty_disk))

    def old_disks(self) -> None:
        victims = self._minority()
        self._strike([each for each in victims if not each.has_backup()], Machine.kill, Machine.back_up, Machine.start)
        self._await_health(victims)
        time.sleep(1)
        self._then_lose_others(self._strike(victims, Machine.kill, Machine.restore_backup))

    def restored_backups(self) -> None:
        victims = self._strike(self._minority(), Machine.run_backup)
        time.sleep(1)
        self._then_lose_others(self._strike(victims, Machine.kill, Machine.run_restore))

    def damaged_disks(self) -> None:
        victims = self._strike(self._minority(), Machine.kill)
        for victim in victims:
            pattern = self._draw.choice(("blobs/*/*", "rows.db", "rows.db-wal", "rows.db*"))
            victim.damage(pattern, random.Random(self._draw.random()))
        self._then_lose_others(victims)

    def fill_minority(self) -> None:
        self._strike([each for each in self._minority() if each.can_fill], Machine.fill_disk)
        self._fault.full_disks = self._fault.struck
        time.sleep(1)
        self._hold()

    def fill_center(self) -> None:
        victims = self._strike([each for each in self._all if each.can_fill], Machine.fill_disk)
        self._fault.may_miss, self._fault.full_disks = [victims[0].node.center], self._fault.struck
        time.sleep(1)
        self._hold()

    def _start_with_wrong_clocks(self) -> list[Machine]:
        victims = self._strike(self._minority(), Machine.kill)
        self._fault.outvoted_clocks = self._fault.struck
        for victim in victims:
            victim.start(self._draw.choice(CLOCK_ERRORS_S))
        self._await_health(victims)
        return victims

    def wrong_clocks(self) -> None:
        victims = self._start_with_wrong_clocks()
        time.sleep(3)
        self._strike(victims, Machine.kill)

    def pause_center_briefly(self) -> None:
        with self._briefly_paused(self._draw.choice(list(self._centers.values()))):
            time.sleep(2)

    @contextmanager
    def _briefly_paused(self, center: list[Machine]) -> Iterator[None]:
        start_s = now_s()
        self._strike(center, Machine.pause)
        yield
        self._strike(center, Machine.resume)
        self._fault.paused_centers.append((center[0].node.center, start_s, now_s()))

    def pause_center(self) -> None:
        self._strike(self._lose_center(), Machine.pause)
        self._hold_absent()

    def kill_center(self) -> None:
        self._strike(self._lose_center(), Machine.kill)
        self._hold_absent()

    def kill_majority(self) -> None:
        center = self._lose_center()
        self._strike(self._draw.sample(center, len(center) // 2 + 1), Machine.kill)
        self._hold_absent()
        self._fault.alone = [each.node.name for each in center if each.node.name not in self._fault.struck]
        self._fault.alone_s, self._fault.siblings_stopped = self._fault.absent_s, True

    def swap_minorities_at_a_deadline(self) -> None:
        """While one center is gone. The others have a majority throughout, but a different one at the deadline."""
        gone = self._strike(self._lose_center(), Machine.kill)
        first = self._strike([each for each in self._minority() if each not in gone], Machine.kill)
        rest = [[each for each in group if each not in first + gone] for group in self._centers.values()]
        self._workload.await_submissions()
        time.sleep(self._deadline_s - self._draw.uniform(0.2, 0.7))
        self._await_health(self._strike(first, Machine.start))
        self._strike([each for group in rest for each in group[: len(gone) // 2]], Machine.kill)
        time.sleep(2)

    def cut_two_centers_apart(self) -> None:
        """Both still reach all the others."""
        self._fault.may_miss = self._fault.still_serving = self._draw.sample(list(self._centers), 2)
        one, other = (self._centers[center] for center in self._fault.may_miss)
        self._cut(one, other, both_ways=self._draw.random() < 0.5)
        self._hold()

    def lose_a_route(self) -> None:
        """The same for long enough that they must go round it."""
        self.cut_two_centers_apart()
        time.sleep(DETOUR_S)
        self._fault.bridged_s = now_s()
        time.sleep(2 * self._deadline_s + DECISION_S)

    def cut_center(self) -> None:
        center = self._lose_center()
        self._fault.still_serving = self._fault.may_miss
        self._cut(center, self._others(center), both_ways=self._draw.random() < 0.5)
        self._hold_absent()

    def restart_center(self) -> None:
        """A minority of it comes back with empty disks."""
        center = self._strike(self._lose_center(), Machine.kill)
        self._strike([each for each in self._minority() if each in center], Machine.empty_disk)

    def kill_everything(self) -> None:
        self._excuse_all()
        self._strike(self._all, Machine.pause, Machine.kill)
        for victim in self._minority():
            self._draw.choice([Machine.empty_disk, Machine.restore_backup][: 1 + victim.has_backup()])(victim)
        for machine in self._draw.sample(self._all, len(self._all)):
            machine.start()
            time.sleep(self._draw.uniform(0, 2 / len(self._all)))

    def split_federation(self) -> None:
        self._excuse_all()
        self._fault.still_serving = list(self._centers)
        side = self._draw.sample(list(self._centers), len(self._centers) // 2)
        machines = [machine for center in side for machine in self._centers[center]]
        self._cut(machines, self._others(machines), both_ways=self._draw.random() < 0.5)
        self._hold()

    def mayhem(self) -> None:
        """Overlapping crashes, pauses and cuts of any replicas, majorities too."""
        self._excuse_all()
        self._only_cuts = False
        for _ in range(25):
            some = self._draw.sample(self._all, self._draw.randint(1, len(self._all) // 3))
            if self._draw.random() < 0.25:
                self._cuts = []
                self._cut(some, self._draw.sample(self._all, len(self._all) // 2), both_ways=False)
            else:
                self._strike(some, self._draw.choice((Machine.kill, Machine.pause)))
            time.sleep(self._draw.uniform(0, 0.3))
            self._strike(self._draw.sample(self._all, len(self._all) * 2 // 3), Machine.resume, Machine.start)

    def mistyped_retention(self) -> None:
        """A minority of each center would erase everything."""
        victims = self._strike(self._minority(), Machine.kill)
        for victim in victims:
            victim.limit_retention(self._draw.choice(("solution_gb", "solution_hours", "detail_gb", "detail_hours")))
        self._await_health(self._strike(victims, Machine.start))
        time.sleep(2 * self._deadline_s)
        self._strike(victims, Machine.kill, Machine.limit_retention)

    def wrong_clocks_cut_off(self) -> None:
        """Nobody is left to tell them the time."""
        victims = self._start_with_wrong_clocks()
        self._only_cuts = False
        self._cut(victims, self._all)
        self._hold(alone=victims)
        self._strike(victims, Machine.kill)

    def wrong_clocks_mid_solve(self) -> None:
        """They restart while a snapshot waits for a paused center, and work out how much of its deadline is left."""
        for clock_error_s in (-45, 45, 3600):
            center = self._draw.choice(list(self._centers.values()))
            victims = self._strike([each for each in self._minority() if each not in center])
            self._fault.outvoted_clocks = [*self._fault.outvoted_clocks, *(each.node.name for each in victims)]
            self._workload.await_submissions()
            with self._briefly_paused(center):
                time.sleep(0.5)
                self._strike(victims, Machine.kill)
                for victim in victims:
                    victim.start(clock_error_s)
                time.sleep(1.5)
            self._await_health(self._all)
            time.sleep(1)
            self._await_health(self._strike(victims, Machine.kill, Machine.start))

    def blackout(self) -> None:
        """All are off past a snapshot's deadline, and one center's client gets its submission in only afterwards."""
        self._excuse_all()
        self._workload.await_submissions()
        self._strike(self._draw.choice(list(self._centers.values())), Machine.kill)
        self._workload.await_submissions()
        time.sleep(self._draw.uniform(0.1, 0.5))
        self._strike(self._all, Machine.pause, Machine.kill)
        time.sleep(1.4 * self._deadline_s)

    def restart_in_turn_while_alone(self) -> None:
        """Every other center is down, and this one goes on giving the previous solution."""
        center = self._draw.choice(list(self._centers.values()))
        self._excuse_all()
        self._strike(self._others(center), Machine.kill)
        time.sleep(self._draw.uniform(0, 3))
        for machine in center:
            start_s = now_s()
            self._strike([machine], self._draw.choice((Machine.kill, Machine.stop)), Machine.start)
            while now_s() < start_s + READABLE_S and not self._gives_latest(machine):
                time.sleep(0.1)
            back_s = now_s()
            time.sleep(1.5)
            self._fault.serving_s += [(e.node.name, back_s if e is machine else start_s, now_s()) for e in center]

    def _gives_latest(self, machine: Machine) -> bool:
        return machine.node.call(self._workload.recorder, "latest", 0, self._deadline_s, {}).ok
