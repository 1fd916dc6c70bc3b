"""The pace of the slowed clocks and the speed of the links, laid out as in `controls.h`."""

from __future__ import annotations

import mmap
import struct
import time
from datetime import UTC, datetime
from pathlib import Path

HEAD, PACE = struct.Struct("qqddqq"), struct.Struct("qqd")
MOST_PACES = 256
NOTICE_S = 0.2


class Controls:
    def __init__(self, file: Path, round_trip_s: float, slowdown: float, mbit_s: float, narrow_every: int) -> None:
        file.write_bytes(bytes(HEAD.size + MOST_PACES * PACE.size))
        with file.open("r+b") as opened:
            self._shared = mmap.mmap(opened.fileno(), 0)
        self.environment = {"TIELINE_RIG_CONTROLS": str(file)}
        now_ns = time.monotonic_ns()
        self._wall_minus_monotonic_ns, self._round_trip_ns = time.time_ns() - now_ns, round(round_trip_s * 1e9)
        self._narrow_every = narrow_every
        self._paces = [(now_ns, now_ns, slowdown)]
        self._write(mbit_s, 0)

    @property
    def slowdown(self) -> float:
        return self._paces[-1][2]

    def _slowed_ns(self, real_ns: int) -> int:
        since_ns, slowed_ns, slowdown = self._paces[-1]
        return slowed_ns + int((real_ns - since_ns) / slowdown)

    def _write(self, mbit_s: float, loss: float) -> None:
        """Not with `pack_into`, which clears the bytes first."""
        self._links = mbit_s, loss
        latest = len(self._paces) - 1
        at = HEAD.size + latest * PACE.size
        self._shared[at : at + PACE.size] = PACE.pack(*self._paces[latest])
        links = (self._round_trip_ns, mbit_s * 1e6 / 8, loss, self._narrow_every)
        head = HEAD.pack(self._wall_minus_monotonic_ns, *links, latest)
        self._shared[: HEAD.size] = head

    def change(self, slowdown: float, mbit_s: float, loss: float) -> None:
        from_ns = time.monotonic_ns() + int(NOTICE_S * 1e9)
        self._paces.append((from_ns, self._slowed_ns(from_ns), slowdown))
        self._write(mbit_s, loss)
        time.sleep(NOTICE_S)

    def set_apart(self, round_trip_s: float) -> None:
        self._round_trip_ns = round(round_trip_s * 1e9)
        self._write(*self._links)

    def now_s(self) -> float:
        return self._slowed_ns(time.monotonic_ns()) / 1e9

    def wall_time(self) -> str:
        moment = datetime.fromtimestamp(self.now_s() + self._wall_minus_monotonic_ns / 1e9, UTC)
        return moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")

    def sleep(self, slowed_s: float) -> None:
        time.sleep(slowed_s * self.slowdown)
