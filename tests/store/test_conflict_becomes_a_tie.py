"""D2. A submission that was told of a conflict is told so again, also once a lost disk has been put back."""

from old_vote import put_an_old_disk_back


def test_an_old_disk_brings_in_a_vote_that_nobody_had_read(program, tmp_path):
    put_an_old_disk_back(program, tmp_path, loses_the_rivals_blob=False)
