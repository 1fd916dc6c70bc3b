"""Four loads of about a kilowatt each, and two units, on a grid of 100 MW."""

from deployment import Deployment
from steps import publish
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE

LOADS_KW = {4: 1.05, 5: 1.25, 6: 0.75, 7: 1.1}
CABLES = [
    (2, 4, 4160, 3140),
    (4, 5, 3430, 2210),
    (4, 5, 4100, 2490),
    (5, 6, 2890, 1680),
    (5, 6, 880, 2080),
    (5, 7, 2320, 2210),
    (5, 7, 3460, 3110),
    (3, 7, 13190, 9890),
]
FIRST_CABLE = 5


def assessments(program, folder, loadings, outages, *, size=1, coupler_pu=0.01, idle_buses=0):
    """One for each loading. The size scales the feeder's powers, and the coupler leads to an idle bus."""
    buses = [Bus(1, REFERENCE), Bus(1, pd=100, qd=10), Bus(2, pd=10, qd=1), Bus(1), Bus(1, PV), Bus(1), Bus(1), Bus(1)]
    small_mw = 0.0008 * size
    units = [Unit(1, 110, pmax=999), *[Unit(5, small_mw, small_mw, qmin=-small_mw / 2, qmax=small_mw / 2)] * 2]
    lines = [Line(), Line(), Line(2, 3, r=0.01), Line(1, 3, 0.2, r=0.01)]
    lines += [Line(start, end, x / size, r=r / size) for start, end, r, x in CABLES]
    lines += [Line(4, 8, coupler_pu), *(Line(1, 9 + each) for each in range(idle_buses))]
    study = Network(buses + [Bus(1)] * idle_buses, units, lines, outages).write(folder / "study")
    for number, loading in enumerate(loadings, 1):
        scale = loading * size / 1000
        rows = [f"bus,{bus},PD,{kw * scale}\nbus,{bus},QD,{0.3 * scale}\n" for bus, kw in LOADS_KW.items()]
        (study / f"snapshots/{number}.csv").write_text("table,element,field,value\n" + "".join(rows))
    with Deployment(program, study, folder, "--replicas", 1, "--deadline", 300).running() as federation:
        for number in range(1, len(loadings) + 1):
            yield publish(federation, number, number)
