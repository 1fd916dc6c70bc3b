"""Small IIDM and pandapower networks with a border, whose equipment and state are drawn at random."""

import subprocess
from pathlib import Path

from harness.replica import PATIENCE_S


def pandapower_states(program, folder, seed, count):
    files = [folder / f"drawn-{index}.json" for index in range(count)]
    script = Path(__file__).with_name("write_drawn_pandapower.py")
    subprocess.run([program.importers_python, script, str(seed), *files], check=True, timeout=PATIENCE_S)
    return [file.read_bytes() for file in files]


class TwoStations:
    """In IIDM. A file of one station has dangling lines, and one of both has plain lines in their place."""

    def __init__(self, dice):
        self._dice = dice
        self._halves = {(at, tie): (dice.uniform(20, 60), dice.random() / 1e4) for at in "AB" for tie in range(6)}
        self.change()

    def change(self):
        self._closed = {(at, tie): tie == 0 or self._dice.random() < 0.7 for at, tie in self._halves}
        self._mw = {at: self._dice.randrange(100, 500) for at in "AB"}
        return self

    def file(self, stations="AB"):
        is_whole = len(stations) == 2
        return (
            '<network xmlns="http://www.powsybl.org/schema/iidm/1_10" id="n" caseDate="2020-01-01T00:00:00Z" '
            'forecastDistance="0" sourceFormat="test" minimumValidationLevel="STEADY_STATE_HYPOTHESIS">'
            + "".join(self._station(at, is_whole) for at in stations)
            + "".join(map(self._line, range(6 * is_whole)))
            + "</network>"
        ).encode()

    def _end(self, at, tie, side=""):
        shunt = f'g{side}="0" b{side}="{self._halves[at, tie][1]}"'
        return f'{shunt} connectableBus{side}="{at}"' + f' bus{side}="{at}"' * self._closed[at, tie]

    def _line(self, tie):
        return (
            f'<line id="L{tie}" r="2" x="{sum(self._halves[at, tie][0] for at in "AB")}" voltageLevelId1="VA" '
            f'voltageLevelId2="VB" {self._end("A", tie, 1)} {self._end("B", tie, 2)}/>'
        )

    def _station(self, at, is_whole):
        place = f'bus="{at}" connectableBus="{at}"'
        halves = "".join(
            f'<danglingLine id="{at}{tie}" p0="0" q0="0" r="1" x="{self._halves[at, tie][0]}" '
            f'ucteXnodeCode="X{tie}" {self._end(at, tie)}/>'
            for tie in range(0 if is_whole else 6)
        )
        return (
            f'<substation id="S{at}"><voltageLevel id="V{at}" nominalV="400" topologyKind="BUS_BREAKER">'
            f'<busBreakerTopology><bus id="{at}"/></busBreakerTopology><generator id="Unit{at}" energySource="OTHER" '
            f'minP="0" maxP="{1500 if at == "A" else 600}" voltageRegulatorOn="true" targetP="300" '
            f'targetV="400" {place}><minMaxReactiveLimits minQ="-300" maxQ="300"/></generator>'
            f'<load id="Town{at}" loadType="UNDEFINED" p0="{self._mw[at]}" q0="{400 * (at == "B")}" {place}/>'
            f"{halves}</voltageLevel></substation>"
        )
