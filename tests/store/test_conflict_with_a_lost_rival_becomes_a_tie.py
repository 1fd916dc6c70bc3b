"""D2. A submission that was told of a conflict is told so again, also if its rival's only copy was lost."""

from old_vote import put_an_old_disk_back


def test_once_an_old_disk_is_put_back(program, tmp_path):
    put_an_old_disk_back(program, tmp_path, loses_the_rivals_blob=True)
