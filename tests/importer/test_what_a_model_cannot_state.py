"""Equipment at the border of an area that is imported with less than its file says."""

from open_bugs import open_bug, promised
from raw_records import LINK, PLAIN, changed, raw


@open_bug("dc-line-between-members-is-never-lost-whole")
def test_one_of_its_owners_studies_the_loss_of_a_dc_line(read):
    case, name = changed(PLAIN, "bus", "area=2", row=3) | LINK, "VscDcTransmissionLine-LINK"
    assert name in read(raw(case)).outage_ids()
    west, east = (read(raw(case), own=True, area=area).outage_ids() for area in (1, 2))
    assert west and east
    promised(name in west | east, "no list takes out both ends")
