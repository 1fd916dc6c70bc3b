"""One small network in each revision of RAW, and as the MATPOWER case that PSS/E's rules make of it."""

import pytest
from importing import areas, published

MATPOWER = """mpc.baseMVA = 100;
mpc.bus = [
  1 3  0  0 0  0 1 1 0 230 1 1.1 0.9;
  2 1 40 10 5 20 1 1 0 230 1 1.1 0.9;
  3 1  0  0 0 15 2 1 0 230 1 1.1 0.9;
  4 1 30  8 0  0 2 1 0 115 1 1.2 1.15;
];
mpc.gen = [1 75 0 99 -99 1.02 100 1 200 0];
mpc.branch = [
  1 2 0.01 0.1 0.02 0 0 0 0 0 1;
  1 3 0.01 0.2 0.02 0 0 0 0 0 1;
  2 3 0 0.0001 0 0 0 0 0 0 1;
  3 4 0.0025 0.125 0 0 0 0 1.05 0 1;
];
"""
NAMES = ["L-1-2-1", "L-1-3-B", "L-2-3-@1", "T-3-4-1"]


def flows(program, study):
    """By name, as Tieline solves the MATPOWER case."""
    study.mkdir()
    (study / "case.m").write_text(MATPOWER)
    with published(program, study, "--areas", 1) as federation:
        branches = areas(federation)[0]["branches"]
    solved = [pytest.approx([each["p_from_mw"], each["q_from_mvar"]], abs=0.02) for each in branches]
    return dict(zip(NAMES, solved, strict=True))


def raw(revision, facts=""):
    """Bus 2 has a capacitive load of constant admittance. The transformer's table gives 1.25 at its ratio."""

    def since(first, text, before=""):
        return text if revision >= first else before

    name, rates = since(36, ",'NAME'"), since(34, ",0" * 9)
    buses = [
        (1, 230, 3, 1, "1.1,0.9"),
        (2, 230, 1, 1, "1.1,0.9"),
        (3, 230, 1, 2, "1.1,0.9"),
        (4, 115, 1, 2, "1.2,1.15"),
    ]
    load_end = since(33, ",0") + since(34, ",0,0,0") + since(35, ",' '") + name

    def line(ends, impedance):
        label = since(34, ",'A, LINE / 1'")
        return f"{ends},{impedance}{label},50,60,90{rates},0,0,0,0,1{since(36, ',0')},1,0,1,1.0"

    coupler = since(36, "2,3,'@1',0.0001,' ',1,1,1,2,'TIE'", since(34, f"2,3,'@1',0.0001{',0' * 12},1,1,1,2,'TIE'"))
    sections = [
        since(34, ["GENERAL, THRSHZ=0.0001"], None),
        [
            f"{n},'BUS, {n}',{kv},{kind},{area},1,1,1.0,0.0" + since(33, f",{limits},1.1,0.9")
            for n, kv, kind, area, limits in buses
        ],
        [
            f"2,'1 ',1,1,1,40,10,0,0,5,20,1,1{load_end}",
            since(
                34,
                "4,'1 ',1,2,1,35,9,0,0,0,0,1,1,0,5,1,1" + since(35, ",' '") + name,
                f"4,'1 ',1,2,1,30,8,0,0,0,0,1,1{load_end}",
            ),
        ],
        [f"3,'1 ',1,0,5{name}"],
        since(36, [], None),
        [f"1,'1 ',75,0,99,-99,1.02,0{since(35, ',0')},100,0,1,0,0,1,1,100,200,0{since(35, ',0')},1,1.0"],
        since(36, [], None),
        [line("1,2,'1 '", "0.01,0.1,0.02"), line("1,3,'B '", "0.01,0.2,0.02")]
        + ([] if coupler else [line("2,3,'@1'", "0,0.0001,0")]),
        since(34, [coupler], None),
        [
            "3,4,0,'1 ',1,1,1,0,0,2,'T',1,1,1.0",
            "0.002,0.1,100",
            f"1.05,0,0,500,0,0{rates},0,0{since(35, ',0')},1.1,0.9,1.1,0.9,33,1,0,0,0",
            "1.0,0",
        ],
        ["1,0,0,10,'WEST'", "2,0,0,10,'EAST'"],
        [],
        [],
        [since(34, "1,0.9,0.5,0,1.0,1.0,0,1.1,1.5,0,0,0,0", "1,0.9,0.5,1.0,1.0,1.1,1.5")],
        *([[]] * 5),
        [facts] if facts else [],
        [since(35, f"3,'1 ',0,0,1,1.05,0.95,0,0,100,' ',10{name},1,2,10", "3,0,0,1,1.05,0.95,0,100,' ',10,2,10")],
        [],
        since(33, [], None),
        *([since(36, [], None)] * 3),
        since(34, [], None),
    ]
    lines = [line for section in sections if section is not None for line in [*section, "0 / END OF DATA"]]
    return "\r\n".join([f"0, 100.00, {revision}, 0, 1, 60.00 / A test", "Title", "", *lines, "Q", ""])
