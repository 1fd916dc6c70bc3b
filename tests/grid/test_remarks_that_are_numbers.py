"""A snapshot whose remarks are whole numbers."""

CASE = """mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 230 1 1.1 0.9; 2 1 1100 5 0 0 1 1 0 230 1 1.1 0.9];
mpc.gen = [1 1100 0 300 -300 1.02 100 1 5000 0];
mpc.branch = [1 2 0 0.01 0 0 0 0 0 0 1];
"""


def test_a_thousands_comma_is_refused_in_a_row_that_lacks_its_remark(program, tmp_path):
    def is_taken(load):
        rows = f"table,element,field,value,name\nbus,2,pd,{load}\nbus,2,qd,5.5,207\ngen,1,pg,1104,301\nend,,,\n"
        (tmp_path / "1.csv").write_text(rows)
        return program.run("check", tmp_path / "case.m", "--snapshot", tmp_path / "1.csv").returncode == 0

    (tmp_path / "case.m").write_text(CASE)
    assert is_taken("1104,207") and not is_taken("1,104,207")
    assert not is_taken("1,104")


def test_a_thousands_comma_is_refused_though_it_spells_its_elements_remark(program, tmp_path):
    (tmp_path / "case.m").write_text(CASE)
    rows = "table,element,field,value,name\nbus,2,pd,1,104\nbus,2,qd,5.5,104\ngen,1,pg,1104,301\nend,,,\n"
    (tmp_path / "1.csv").write_text(rows)
    checked = program.run("check", tmp_path / "case.m", "--snapshot", tmp_path / "1.csv")
    assert checked.returncode != 0 and "'1,104' could be one number" in checked.stderr
