"""A plant may regulate a bus of its own center that it reaches only through another center."""

import pytest
from open_bugs import open_bug, promised

LINES = "L1,N0,N1", "L2,N0,N2", "L4,N2,N4", "L5,N3,N5", "L6,N5,N6", "R0,N4,N5"


def condensers(areas):
    """G0 stands at QMAX, and reaches N2 by N5 and N4. Losing L6 darkens G1, and takes G0 off its limit."""
    return {
        "bus": "name,base_kv,reference,area;"
        + ";".join(f"N{bus},110,{int(bus == 0)},{area}" for bus, area in enumerate(areas)),
        "branch": "name,from_bus,to_bus,r_pu,x_pu;" + ";".join(f"{line},0.005,0.04" for line in LINES),
        "load": "name,bus,p_mw,q_mvar; D1,N1,139.4,34.85; D3,N3,14,3.5; D4,N4,33.5,8.375; D5,N5,26.6,6.65;"
        "D6,N6,32.5,8.125",
        "gen": "name,bus,pg_mw,pmax_mw,qg_mvar,qmin_mvar,qmax_mvar,regulated_bus; Main,N0,150,600,0,-300,300,;"
        "G0,N3,0,0,1,-40,40,N2; G1,N6,0,0,1,-40,40,N4",
    }


@pytest.mark.parametrize(
    "areas", ["1111111", pytest.param("2211222", marks=open_bug("borders-leave-remote-condensers-undetermined"))]
)
def test_an_outage_takes_it_off_its_limit(solve_named, areas):
    solution = solve_named(condensers(areas), "L6,branch,L6")
    assert solution.values("generators", "q_mvar")["G0"] == pytest.approx(40)
    verdict = solution.verdict("L6")
    assert verdict["reason"] in {None, "undetermined"}, verdict
    promised(verdict["connected"], verdict)
    assert solution.values("generators", "q_mvar", "L6")["G0"] == pytest.approx(32.5, abs=0.1)
