"""A replica that cannot know the outcome of an overdue snapshot says so."""

from cut_off_center import answer_past_the_deadline
from namespaces import in_namespaces
from open_bugs import promised


@in_namespaces
def test_a_center_that_loses_a_replica_as_it_is_cut_off_does_not_say_pending(program, study, tmp_path):
    answer = answer_past_the_deadline(program, study, tmp_path)
    promised(answer.get("state") == "incomplete" or "cannot know its outcome" in answer.get("message", ""), answer)
