"""An operator's mishaps with disks, backups and archives, and disks that fail in ways that pass.

After each, the disks that it spared are replaced, and every solution that was ever published must read back.
"""

from __future__ import annotations

import os
import random
import re
import shutil
import sqlite3
import subprocess
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from harness.processes import spawn
from history.client import Node
from history.episode import RECOVERY_S, Episode
from history.machines import Machine, cut
from history.record import now_s
from history.write_ahead_log import LOG_FRAME, LOG_HEADER

EXIT_S = 20
NOTICE_S = 4
"""A replica looks at its archive every second."""
READ_BACK_S = 30
TAKEOVER_TRIES = 5


class Mishaps(Episode):
    def foreign_disks(self) -> None:
        """A neighbour's, with the file that names its owner and, as earlier versions wrote it, without."""
        victims = self._strike(self._minority(), Machine.stop)
        for victim in victims:
            victim.back_up()
        for is_named in (True, False):
            for victim in victims:
                neighbour = self._draw.choice([each for each in victims if each.node.center != victim.node.center])
                victim.lay_disk(neighbour.backup)
                if not is_named:
                    (victim.data / "replica-of").unlink()
                victim.start()
            for victim in victims:
                if (code := victim.await_exit(EXIT_S)) != 2:
                    self._fault.complaints.append(f"{victim.node.name} took a neighbour's disk: exit code {code}")
        self._replace_the_others(self._strike(victims, Machine.restore_backup))

    def lost_site(self) -> None:
        """It is cut off, paused or dead, and may return before the standbys start in its place."""
        center = self._lose_center()
        *primary, backup = center
        self._restart_with_backup_site(center, [backup.node.replica])
        for _ in range(TAKEOVER_TRIES):
            self._await_health(center)
            time.sleep(self._draw.uniform(3, 5))
            self._cut(primary, self._others(primary))
            self._strike(primary, *self._draw.choice([(), (Machine.pause,), (Machine.kill,)]))
            for machine in primary:
                backup.node.status_of(f"/v1/takeover?standby={machine.node.replica}")
            words = [str(backup.program), "takeover", str(backup.settings.parent)]
            command = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            assert command.stdout
            is_taken_over = "has shut out" in command.stdout.readline()
            time.sleep(self._draw.uniform(0, 8))
            self._cuts.clear()
            self._recover_from_takeover(primary, is_taken_over)
            if command.wait() == 0:
                break
        else:
            self._fault.complaints.append(f"{backup.node.name} would always have lost something")
        self._await_health(center)
        self._restart_with_backup_site(center, [])
        self._replace_the_others(primary)

    def _restart_with_backup_site(self, center: Sequence[Machine], replicas: list[int]) -> None:
        for machine in center:
            machine.set_backup_site(replicas)
            self._await_health(self._strike([machine], Machine.stop, Machine.start))

    def _recover_from_takeover(self, primary: list[Machine], is_taken_over: bool) -> None:
        cut([])
        self._strike(primary, Machine.resume, Machine.start)
        for machine in primary if is_taken_over else []:
            if (code := machine.await_exit(EXIT_S)) != 2:
                self._fault.complaints.append(f"{machine.node.name} was not shut out: exit code {code}")
        self._strike(primary if is_taken_over else [], Machine.become_a_standby, Machine.start)

    def passed_over_disks(self) -> None:
        """Of a history that was given up, in which the solutions had expired. Each comes back by itself."""
        self._excuse_all()
        self._strike(self._all, Machine.stop)
        self._run_another_history()
        self._await_health(self._strike(self._all, Machine.start))
        victims = self._minority()
        self._fault.strays = [each.node.name for each in victims]
        for _ in range(3):
            self._strike(victims, Machine.kill, lambda victim: victim.lay_disk(victim.disk / "apart"), Machine.start)
            time.sleep(self._draw.uniform(1, 3))
            self._fault.complaints += [f"{each.node.name} serves a stray disk" for each in victims if _is_healthy(each)]
        self._replace_the_others(self._strike(victims, Machine.kill, Machine.empty_disk))

    def _run_another_history(self) -> None:
        """On copies of every disk, at ports that no client knows."""
        processes, nodes = [], []
        for machine in self._all:
            shutil.rmtree(apart := machine.disk / "apart", ignore_errors=True)
            shutil.copytree(machine.data, apart)
            url = re.sub(r"\d+$", "9999", machine.node.url)
            text = re.sub(r"(?m)^data_dir = .*", f'data_dir = "{apart}"', machine.settings.read_text())
            text = re.sub(r"(?m)^http = .*", f'http = "{url.split("//")[1]}"', text)
            settings = machine.settings.with_name(f"apart-{machine.node.replica}.toml")
            settings.write_text(f"{text}[retention]\nsolution_gb = 0.000001\n")
            processes.append(spawn(machine.command(settings), subprocess.DEVNULL))
            nodes.append(Node(machine.federation, machine.node.center, machine.node.replica, url))
        first = f"/v1/solutions/{min(self._workload.readers.published)}/area"
        if not _within(RECOVERY_S, lambda: all(node.status_of(first) == 410 for node in nodes)):
            self._fault.complaints.append("the other history did not erase its first solution")
        time.sleep(1.5)  # Until that is on the disks.
        for process in processes:
            process.kill()
            process.wait()

    def read_errors(self) -> None:
        """At every replica of one center: of the database as they start, and then of every blob for a while."""
        center = self._strike(self._lose_center(), Machine.stop)
        logged = {machine: len(machine.log()) for machine in center}
        flag = Path("/run/blobs-fail")
        for machine in center:
            machine.start(environment=failing_reads(SOUND_ROW_READS=str(self._draw.randint(4, 10))))
            if (code := machine.await_exit(EXIT_S)) != 1:
                self._fault.complaints.append(f"{machine.node.name} could not read its rows: exit code {code}")
            machine.start(environment=failing_reads(FAILING_BLOBS=str(flag)))
        self._await_health(center)
        flag.touch()
        for snapshot in self._draw.choices(list(self._workload.readers.published), k=6):
            self._draw.choice(center).node.status_of(f"/v1/solutions/{snapshot}/area")
        time.sleep(self._draw.uniform(0.2, 1.5))
        flag.unlink()
        self._replace_the_others(center[:1])
        for machine in center:
            if found := re.search(r".*(rows\.db\S* is set aside|is sound, and).*", machine.log()[logged[machine] :]):
                self._fault.complaints.append(f"{machine.node.name} took a failed read for damage: {found[0]}")

    def lost_archives(self) -> None:
        """Under a running replica, and before a start. A disk that can fill has no room to take the blobs back."""
        victims = self._strike(self._minority())
        self._fault.full_disks = [each.node.name for each in victims if each.can_fill]
        for steps in self._draw.sample([(), (Machine.kill, Machine.start)], 2):
            archived = {victim: self._archive(victim) for victim in victims}
            self._strike([each for each in victims if each.can_fill], Machine.fill_disk)
            self._strike(victims, _lose_archive, *steps)
            time.sleep(NOTICE_S)
            for victim in filter(_is_healthy, victims):
                lacking = archived[victim] - _blobs_in(victim.data)
                if any(lacking & _blobs_in(each.data) for each in self._centers[victim.node.center]):
                    self._fault.complaints.append(f"{victim.node.name} is healthy without {len(lacking)} blobs")
            self._await_health(self._strike(victims, Machine.make_room))
        self._replace_the_others(victims)

    def _archive(self, machine: Machine) -> set[str]:
        result = machine.operate("archive", _archive_of(machine), "--keep", "1")
        if result.returncode:
            self._fault.complaints.append(f"archive of {machine.node.name} failed: {result.stderr}")
        return _blobs_in(_archive_of(machine))

    def backups_at_any_moment(self) -> None:
        """While a replica fills an empty disk. A backup may fail, but one that does not is whole, and is restored."""
        victims = self._strike(self._minority(), Machine.kill, Machine.empty_disk, Machine.start)
        with ThreadPoolExecutor(len(victims)) as pool:
            list(pool.map(self._back_up_and_restore, victims, [random.Random(self._draw.random()) for _ in victims]))
        self._replace_the_others(victims)

    def _back_up_and_restore(self, machine: Machine, draw: random.Random) -> None:
        saved, restored, give_up_s = machine.disk / "saved", 0, now_s() + RECOVERY_S
        tries: list[str] = []
        while restored < 3 and now_s() < give_up_s:
            time.sleep(draw.uniform(0, 0.5))
            began_s = now_s()
            result = machine.operate("backup", saved, "--allow-behind")
            tries.append(f"{now_s() - began_s:.1f} s: {(result.stdout + result.stderr).strip()}")
            if result.returncode:
                continue
            machine.kill()
            machine.empty_disk()
            for result in (machine.operate("verify", "--data", saved), machine.operate("restore", saved)):
                if result.returncode or result.stderr:
                    self._fault.unread.append(f"a backup of {machine.node.name} is not whole: {result.stderr}")
            shutil.rmtree(saved)
            if (restored := restored + 1) < 3 and draw.random() < 0.5:
                machine.empty_disk()
            machine.start()
        if restored < 3:
            self._fault.complaints.append(f"{machine.node.name} could not be backed up for {RECOVERY_S} s: {tries}")

    def damage_after_a_checkpoint(self) -> None:
        """The log is replayed up to a flipped bit, over a file that already has all of it."""
        victims = self._minority()
        for _ in range(4):
            time.sleep(self._draw.uniform(1, 3))
            self._strike(victims, Machine.kill, self._checkpoint_and_damage_log, Machine.start)
            self._await_health(victims)
            self._read_back(victims)
        self._replace_the_others(victims)

    def _checkpoint_and_damage_log(self, machine: Machine) -> None:
        log = machine.data / "rows.db-wal"
        content = bytearray(log.read_bytes())
        with closing(sqlite3.connect(machine.data / "rows.db")) as rows:
            _, frames, _ = rows.execute("PRAGMA wal_checkpoint").fetchone()
        if frames:
            content[LOG_HEADER + self._draw.randrange(frames * LOG_FRAME)] ^= 1 << self._draw.randrange(8)
        log.write_bytes(content)

    def _replace_the_others(self, victims: list[Machine]) -> None:
        """One sibling after another, the moment that all are healthy, until all rests on what the victims have kept."""
        self._await_health(self._strike(victims, Machine.start))
        centers = dict.fromkeys(victim.node.center for victim in victims)
        others = [[each for each in self._centers[center] if each not in victims] for center in centers]
        for turn in zip(*others, strict=True):
            self._await_health(self._all)
            if any("not healthy" in complaint for complaint in self._fault.complaints):
                return
            self._await_health(self._strike(turn, Machine.kill, Machine.empty_disk, Machine.start))
        self._read_back(victims)

    def _read_back(self, machines: Sequence[Machine]) -> None:
        """An area is rebuilt from the model, the submission, the seal and the results."""
        published = list(self._workload.readers.published)

        def read_at(node: Node) -> None:
            give_up_s = now_s() + READ_BACK_S + len(published) / 5
            for snapshot in published:
                path = f"/v1/solutions/{snapshot}/area?lists=ties"
                while (status := node.status_of(path)) in (0, 503) and now_s() < give_up_s:
                    time.sleep(0.1)
                if status != 200:
                    self._fault.unread.append(f"{node.name} gives {status} for its part of solution {snapshot}")
                    return
                node.call(self._workload.recorder, "solution", snapshot, self._deadline_s, {})

        with ThreadPoolExecutor(len(machines)) as pool:
            list(pool.map(read_at, [machine.node for machine in machines]))


def _is_healthy(machine: Machine) -> bool:
    return machine.node.is_healthy()


def _within(limit_s: float, holds: Callable[[], bool]) -> bool:
    give_up_s = now_s() + limit_s
    while not (held := holds()) and now_s() < give_up_s:
        time.sleep(0.1)
    return held


def _blobs_in(folder: Path) -> set[str]:
    return {path.name for path in folder.glob("blobs/*/*")}


def _archive_of(machine: Machine) -> Path:
    return machine.settings.with_name(f"archive-{machine.node.replica}")


def _lose_archive(machine: Machine) -> None:
    machine.settings.with_suffix(".archive").unlink(missing_ok=True)
    shutil.rmtree(_archive_of(machine), ignore_errors=True)


def failing_reads(**settings: str) -> dict[str, str]:
    """An environment. See `failing_reads.c`."""
    library = Path("/run/failing_reads.so")
    if not library.exists():
        source = Path(__file__).with_name("failing_reads.c")
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source], check=True)
    return os.environ | settings | {"LD_PRELOAD": str(library)}
