"""The book of alarms of release 0.9.0 opens with every alarm, acknowledgement and note."""

import json

import pytest
from constraining import acknowledge_all, by_title, handover, live, notes_in
from released_copies import federation_on, unpack
from released_scenes import SCENES
from released_scenes_of_0_9 import STANDING
from scene import Scene

OF_AN_ALARM = "id", "title", "alarm", "note", "acknowledged_by", "since", "times_raised", "peak_now", "returned_at"


def alarms_in(answer):
    return {row["id"]: [row[name] for name in OF_AN_ALARM] for row in answer["constraints"] if row["alarm"]}


@pytest.mark.parametrize("name", ["shift", "shift_with_an_estimate"])
def test_a_shift_goes_on_where_the_release_left_it(program, tmp_path, name):
    released = unpack(SCENES / f"{name}.tar.xz", tmp_path / "released")
    then = json.loads((released / "answers.txt").read_text())
    with federation_on(program, released, tmp_path / "fed", "--replicas", 1).running() as federation:
        scene = Scene(federation)
        scene.last = 5
        for _ in ("converted", "read again"):
            answer = live(scene[2])
            assert (alarms_in(answer), handover(scene[2])) == (alarms_in(then["live"]), then["handover"])
            assert [answer[each] for each in ("snapshot", "levels", "alarms")] == [
                then["live"][each] for each in ("snapshot", "levels", "alarms")
            ]
            if answer["source"] == "solution":
                assert answer["constraints"] == then["live"]["constraints"]
            else:
                assert [each["kind"] for each in answer["cautions"]] == ["unreadable"]
            federation.kill(scene[2])
            federation.restart([scene[2]])

        scene.publish(STANDING)
        assert by_title(live(scene[2]))["South"]["note"] == "They are on it"
        assert acknowledge_all(scene[2], note="Upgraded")["raised_since"] == []
        scene.publish()
        assert live(scene[2])["constraints"] == []
        ended = handover(scene[2])
        assert len(ended) == len(then["handover"])
        assert [note for note in notes_in(ended) if note != "Upgraded"] == notes_in(then["handover"])
