"""A replaced machine whose service manager starts it again leaves the seat to its successor."""

from namespaces import in_namespaces
from open_bugs import open_bug
from spare_machine import replaced_while_cut_off


@open_bug("crashed-old-machine-ousts-its-successor")
@in_namespaces
def test_it_exits_though_it_has_crashed_meanwhile(program, tmp_path):
    with replaced_while_cut_off(program, tmp_path) as (federation, old):
        federation.kill(old)
        federation.start([old])
