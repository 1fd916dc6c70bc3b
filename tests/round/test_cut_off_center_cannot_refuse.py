"""P4. Past its deadline a snapshot is marked incomplete, also at a center that is cut off."""

from cut_off_center import answer_past_the_deadline
from namespaces import in_namespaces
from open_bugs import open_bug, promised


@open_bug("cut-off-center-cannot-refuse")
@in_namespaces
def test_a_center_that_loses_a_replica_as_it_is_cut_off_refuses_at_the_deadline(program, study, tmp_path):
    answer = answer_past_the_deadline(program, study, tmp_path)
    promised(answer.get("state") == "incomplete", answer)
