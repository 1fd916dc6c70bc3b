"""Small networks that the tests of several subjects use."""

from cgmes_case import Case
from raw_records import network, raw
from raw_ring import Ring


def countries(version=3, nodes=(True, True)):
    west = Case(version, nodes[0]).place("Peak").unit("Dam", "Peak", 300, priority=1).control("Dam", "Dam-1", 408)
    east = Case(version, nodes[1], "NL").place("Dyke").unit("Wind", "Dyke", 100).load("Port", "Dyke", 400, 60)
    return west, east


def linked_countries(version=3, nodes=(True, True)):
    west, east = countries(version, nodes)
    return west.point("X", 300).line("Out", "Peak", "X"), east.point("X", -300).line("In", "X", "Dyke")


def neighbours_at_a_point(version, west_kv=400):
    """The point X lacks its eastern side, which is to end at Dyke."""
    west = Case(version, version == 3).place("Alp", west_kv).point("X", 300).line("Out", "Alp", "X")
    west.unit("Dam", "Alp", 300, priority=1).control("Dam", "Dam-1", 400)
    east = Case(version, version == 3, "NL").place("Dyke").place("Bay").point("X", -300).line("Inland", "Dyke", "Bay")
    return west, east.unit("Wind", "Bay", 100).control("Wind", "Wind-1", 400).load("Port", "Bay", 400, 60)


def country_file(own, load_mw, made_mw):
    """Two nodes, a transformer, and a line to the X-node."""
    high, low = f"{own[0] * 6}11", f"{own[0] * 6}21"
    limits = "".join(f"{value:8.1f}" for value in (0, -900, 900, -900))
    return f"""##C 2007.05.01
##N
##Z{own}
{high}              0 2 400.00     0.0     0.0 {-made_mw:7.1f}     0.0{limits}
{low}              0 0        {load_mw:7.1f}    10.0     0.0     0.0
##ZXX
XBORDE11              1 0            0.0     0.0     0.0     0.0
##L
{high} XBORDE11 1 0 0.0000 5.0000 0.000000   1000
##T
{high} {low} 1 0 380.0 220.0 500.0 0.0000 10.000 0.000000 0.0000   2000
"""


MEMBERS = "west", "east"
TIES = {
    "charged line": {"acline": ["ibus=1 jbus=2 rpu=0.01 xpu=0.1 bpu=0.6 rate1=40"]},
    "reactor at its own end": {"acline": ["ibus=2 jbus=1 xpu=0.1 bpu=0.2 bj=-0.3 rate1=10"]},
    "reactor at the far end": {"acline": ["ibus=2 jbus=1 xpu=0.1 bpu=0.2 bi=-0.9 gi=0.01 rate1=10"]},
    "own transformer": {"transformer": ["ibus=1 jbus=2 x1_2=0.1 windv1=1.08 wdg1rate1=10"]},
    "outsider's transformer": {"transformer": ["ibus=2 jbus=1 x1_2=0.1 windv1=0.93 wdg1rate1=10"]},
}


def pair(tie, far_deg=0.0):
    far_kv = 115 if "transformer" in tie else 230
    buses = ["ibus=1 baskv=230 ide=3", f"ibus=2 baskv={far_kv} area=2 ide=2 vm=0.97 va={far_deg:.6f}"]
    units = ["ibus=1 pg=70 pt=200 pb=0", "ibus=2 pg=0 pt=0 pb=0 vs=0.97"]
    return raw(network(bus=buses, load=["ibus=1 pl=50", "ibus=2 pl=20"], generator=units, **tie))


IIDM_UNIT = """<generator id="{0}" energySource="OTHER" minP="0" maxP="900" targetP="{1}" localTargetQ="0" @>
<minMaxReactiveLimits minQ="-90" maxQ="90"/></generator>"""


def iidm_line(name, one, other, inside="", more=""):
    ends = " ".join(
        f'bus{k}="{bus}" connectableBus{k}="{bus}" voltageLevelId{k}="V{bus}"' for k, bus in ((1, one), (2, other))
    )
    return f'<line id="{name}" r="1" x="9" g1="0" b1="0" g2="0" b2="0" {ends} {more}>{inside}</line>'


def iidm_network(at_b="", rest=None, version="1_18"):
    """The buses A in Belgium, B in the Netherlands, and T in no country."""
    sites = (
        ("A", 'country="BE"', IIDM_UNIT.format("Dam", 100) * (version == "1_18")),
        ("B", 'country="NL"', at_b),
        ("T", "", ""),
    )
    stations = "".join(
        f'<substation id="S{bus}" {country}><voltageLevel id="V{bus}" nominalV="400" topologyKind="BUS_BREAKER">'
        f'<busBreakerTopology><bus id="{bus}"/></busBreakerTopology>'
        + inside.replace("@", f'bus="{bus}" connectableBus="{bus}"')
        + "</voltageLevel></substation>"
        for bus, country, inside in sites
    )
    return (
        f'<network xmlns="http://www.powsybl.org/schema/iidm/{version}" id="n" caseDate="2027-01-01T00:00:00Z" '
        f'forecastDistance="0" sourceFormat="test" minimumValidationLevel="STEADY_STATE_HYPOTHESIS">'
        f"{stations}{iidm_line('Main', 'A', 'B')}{rest or ''}</network>"
    ).encode()


FEEDERS = network(
    bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230", "ibus=3 baskv=230"],
    load=["ibus=2 pl=100 ql=50", "ibus=3 pl=0 ql=0"],
    generator=["ibus=1 pg=100 pt=2000 pb=0"],
    acline=["ibus=1 jbus=2 xpu=0.05", "ibus=1 jbus=3 xpu=0.2"],
)
MOVE_ALL = "MOVE 100 MW LOAD FROM BUS 2 TO BUS 3"


def iidm(at_a="", at_b="", in_line="", rest=""):
    stations = "".join(
        f'<substation id="S{bus}"><voltageLevel id="V{bus}" nominalV="400" topologyKind="BUS_BREAKER">'
        f'<busBreakerTopology><bus id="{bus}"/></busBreakerTopology>{inside}</voltageLevel></substation>'
        for bus, inside in (("A", at_a), ("B", at_b))
    )
    return (
        '<network xmlns="http://www.powsybl.org/schema/iidm/1_10" id="n" caseDate="2027-01-01T00:00:00Z" '
        f'forecastDistance="0" sourceFormat="test" minimumValidationLevel="STEADY_STATE_HYPOTHESIS">{stations}'
        '<line id="Main" r="1" x="9" g1="0" b1="0" g2="0" b2="0" bus1="A" connectableBus1="A" voltageLevelId1="VA" '
        f'bus2="B" connectableBus2="B" voltageLevelId2="VB">{in_line}</line>{rest}</network>'
    ).encode()


FORK = network(
    bus=["ibus=1 baskv=230 ide=3", "ibus=2 baskv=230", "ibus=3 baskv=230 ide=2"],
    load=["ibus=2 pl=100 ql=50", "ibus=3 pl=400"],
    generator=["ibus=1 pg=200 pt=9000 pb=0", "ibus=3 pg=300 pt=300 pb=200"],
    acline=["ibus=1 jbus=2 xpu=0.05", *(f"ibus=1 jbus=3 ckt='{name}' xpu=0.1 rate1=300 rate2=80" for name in "12")],
)
IIDM = """<network xmlns="http://www.powsybl.org/schema/iidm/1_10" id="N" caseDate="2027-01-01T00:00:00Z"
  forecastDistance="0" sourceFormat="test" minimumValidationLevel="STEADY_STATE_HYPOTHESIS"><substation id="S">{}
  </substation><line id="North" r="0" x="30" g1="0" b1="0" g2="0" b2="0" bus1="A" voltageLevelId1="VA" bus2="B"
  voltageLevelId2="VB"><currentLimits1 permanentLimit="350"><temporaryLimit name="T" value="600"/></currentLimits1>
  </line><hvdcLine id="Link" r="1" nominalV="320" convertersMode="SIDE_1_RECTIFIER_SIDE_2_INVERTER" maxP="900"
  activePowerSetpoint="50" converterStation1="CA" converterStation2="CB"/></network>""".format(
    "".join(
        f"""<voltageLevel id="V{bus}" nominalV="400" topologyKind="BUS_BREAKER"><busBreakerTopology><bus id="{bus}"/>
        </busBreakerTopology><vscConverterStation id="C{bus}" voltageRegulatorOn="true" lossFactor="1" {state}="{bus}"
        voltageSetpoint="410"><minMaxReactiveLimits minQ="-9" maxQ="9"/></vscConverterStation></voltageLevel>"""
        for bus, state in (("A", "connectableBus"), ("B", "bus"))
    )
)


def ring_with(old, new):
    text = Ring().raw()
    assert text.count(old) == 1
    return text.replace(old, new)


STATION = network(
    sub=["isub=1 name='VALE'"],
    subnode=["inode=1 ibus=2", "inode=2 ibus=2"],
    subswd=["inode=1 jnode=2 type=2 rate1=900"],
    subterm=["ibus=2 inode=1 type='B' jbus=1 eqid='1'", "ibus=2 inode=2 type='L' eqid='1'"],
)


def replaced(text, old, new):
    assert text.count(old) == 1
    return text.replace(old, new)


SHIFTER, COUPLER = "BHILL_11 BHILL_12 1", "BTOWN_11 BTOWN_12 1"


def ucte(mvar=0, low=-50, high=50):
    def node(code, label, kind, *numbers):
        return f"{code} {label:12} 0 {kind} 400.00" + "".join(f" {number:7.1f}" for number in numbers)

    lines = [
        *("##C 2007.05.01", "##N", "##ZBE"),
        node("BHILL_11", "Hilltop", 3, 0, 0, -300, 0, 0, -900, 900, -900),
        node("BHILL_12", "", 0, 0, 0, 0, 0),
        node("BTOWN_11", "", 2, 0, 0, -100, -mvar, 0, -200, -low, -high),
        node("BTOWN_12", "", 0, 400, 0, 0, 0),
        "##L",
        "BHILL_12 BTOWN_11 1 0 0.0000 40.000 0.000000   2000 North line",
        f"{COUPLER} 2 0.0000 0.0000 0.000000    500 Coupler",
        "##T",
        f"{SHIFTER} 0 400.0 400.0 500.0 0.0000 40.000 0.000000 0.0000   2000 Shifter",
        "##R",
        f"{SHIFTER} {'':18}  0.50 90.00 30   0  -100 SYMM",
    ]
    return "\n".join([*lines, ""]).encode()
